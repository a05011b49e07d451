package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file checks each name of a region, an edge, an interface or a label's value in a request, since one that
// selects nothing would count an exact 0. See journal/name-resolution.md.

// errUnknownName accompanies query.ErrBadRequest for a name that a later catalog, or later traffic, can make valid.
var errUnknownName = errors.New("unknown name")

// checkNames refuses a request with a name that nothing in its layer has. If it cannot decide, it makes the answer partial.
// isCatalogNewest is the result of ConfirmLabels.
func (r *Router) checkNames(ctx context.Context, current *catalog.Catalog, isCatalogNewest bool, request *query.Request) error {
	var links []peercall.InterfaceSelection
	var unknownErr error
	isChecked, isUnknown, namesByLink := map[query.Name]bool{}, map[query.Name]bool{}, map[peercall.InterfaceSelection]query.Name{}
	for name := range request.ScanNames {
		if isChecked[name] {
			continue
		}
		isChecked[name] = true
		link, err := r.checkCatalogName(current, request.Layer, name)
		switch {
		case err != nil && !errors.Is(err, errUnknownName):
			return err
		case err != nil && !isCatalogNewest:
			request.AreLabelsUnconfirmed = true
		// The sole value of a label selects no edge, and gets the error of an empty scope.
		case err != nil && !name.IsSoleValue:
			unknownErr, isUnknown[name] = cmp.Or(unknownErr, err), true
		case link != nil:
			links, namesByLink[*link] = append(links, *link), name
		}
	}
	if (unknownErr == nil || request.AcceptsUnknownNames) && len(links) > 0 {
		unseen, isDecided := r.listUnseenInterfaces(ctx, current, request, links)
		request.AreLabelsUnconfirmed = request.AreLabelsUnconfirmed || !isDecided
		for _, link := range unseen {
			unknownErr, isUnknown[namesByLink[link]] = cmp.Or(unknownErr, newUnseenInterfaceError(link)), true
		}
	}
	if request.AcceptsUnknownNames {
		request.NameError, request.UnknownNames, unknownErr = unknownErr, isUnknown, nil
	}
	return unknownErr
}

// checkCatalogName returns an error unless current has name in layer. link is set if only the shards can tell, because name stands for interfaces.
func (r *Router) checkCatalogName(current *catalog.Catalog, layer traffic.Layer, name query.Name) (link *peercall.InterfaceSelection, err error) {
	switch labelName, isLabel := strings.CutPrefix(name.Attribute, traffic.LabelAttributePrefix); {
	case name.Attribute == traffic.RegionAttribute && !current.HasRegion(name.Value),
		name.Attribute == traffic.EdgeAttribute && current.FindEdge(name.Value) == nil:
		return nil, newUnknownNameError("there is no %s %q", name.Attribute, name.Value)
	case name.Attribute == traffic.RegionAttribute:
		err = current.CheckScope(layer, []string{name.Value}, "")
	case name.Attribute == traffic.EdgeAttribute:
		err = current.CheckScope(layer, nil, name.Value)
	case name.Value == traffic.NoneName:
	case isLabel && name.Value == "":
		if !r.hasLabelName(current, labelName) {
			return nil, newUnknownNameError("no region, edge or interface has a label %q; `sketchmon fleet labels` lists them", labelName)
		}
	case isLabel:
		switch r.findLabelHolder(current, layer, labelName, name.Value) {
		case noHolder:
			return nil, newUnknownNameError("no region, edge or interface has label %s=%s%s", labelName, name.Value, describeOtherLayers(current, layer))
		case interfaceHolder:
			link = &peercall.InterfaceSelection{Label: labelName, Value: name.Value}
		}
	// An answer writes an interface whose name is lost as # and its value.
	case !strings.HasPrefix(name.Value, "#"):
		link = &peercall.InterfaceSelection{Region: name.Region, Edge: name.Edge, Value: name.Value}
	}
	if err != nil {
		return nil, query.NewBadRequest("%v", err)
	}
	return link, nil
}

func newUnknownNameError(format string, arguments ...any) error {
	return errortype.Errorf(errUnknownName, "%w", query.NewBadRequest(format, arguments...))
}

func newUnseenInterfaceError(link peercall.InterfaceSelection) error {
	if link.Label != "" {
		return newUnknownNameError("only interfaces on which no edge has counted traffic have label %s=%s; compare `sketchmon fleet labels` with `sketchmon top -d edge+interface`",
			link.Label, link.Value)
	}
	subject := "no edge has"
	if link.Edge != "" {
		subject = fmt.Sprintf("edge %q has never", link.Edge)
	} else if link.Region != "" {
		subject = fmt.Sprintf("no edge of region %q has", link.Region)
	}
	return newUnknownNameError("%s counted traffic on an interface %q; `sketchmon top -d edge+interface` lists the interfaces", subject, link.Value)
}

// labelHolder is the coarsest kind of target that has a value of a label.
type labelHolder int

const (
	noHolder labelHolder = iota
	interfaceHolder
	regionOrEdgeHolder
)

// layerLabel is a value of a label within a layer.
type layerLabel struct {
	layer       traffic.Layer
	name, value string
}

// hasLabelName reports whether anything has a label with name, in any layer.
func (r *Router) hasLabelName(current *catalog.Catalog, name string) bool {
	c := &r.selectors
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.followLabels(current); c.labelNames == nil {
		c.labelNames = map[string]bool{}
		for set := range current.ScanLabels() {
			for label := range set.Labels {
				c.labelNames[label] = true
			}
		}
	}
	return c.labelNames[name]
}

// findLabelHolder scans the labels of current, unless an earlier call has found a holder under them.
func (r *Router) findLabelHolder(current *catalog.Catalog, layer traffic.Layer, name, value string) labelHolder {
	c, label := &r.selectors, layerLabel{layer, name, value}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.followLabels(current)
	if c.holders[label] != noHolder {
		return c.holders[label]
	}
	holder := noHolder
	for set := range current.ScanLabels() {
		if set.Labels[name] != value || current.CheckScope(layer, []string{set.Region}, set.Edge) != nil {
			continue
		}
		if holder = interfaceHolder; set.Interface == "" {
			holder = regionOrEdgeHolder
			break
		}
	}
	if holder != noHolder {
		c.holders[label] = holder
	}
	return holder
}
