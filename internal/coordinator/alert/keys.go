package alert

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"
	"strings"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file decides which keys a rule applies to, and with which threshold. See journal/alert-thresholds.md.
//
// An *entry* is a key of Rule.KeyThresholds or an element of Rule.Except. It is a key of the dimension or, with By,
// GROUP+KEY, of which either can be the wildcard. For example, "fra+acme" has precedence over "*+acme", and that over "fra+*".

const (
	// maxEntryCount limits the entries of all rules together.
	maxEntryCount = 20_000
	wildcard      = "*"
	groupLabel    = "group"
)

// hasKeyTable reports whether the rule's threshold or scope depends on the key.
func (r Rule) hasKeyTable() bool {
	return r.By != "" || len(r.KeyThresholds)+len(r.Except) > 0 || r.BaselineFactor > 0 && r.Key == ""
}

func (r Rule) hasPrefixLengths() bool { return r.PrefixLength != 0 || r.IPv6PrefixLength != 0 }

// NeedsFourthFeatureVersion reports whether an earlier release would misread r.
func (r Rule) NeedsFourthFeatureVersion() bool {
	// Its fields end with src_country.
	isNewField := func(id traffic.Dimension) bool { return id > traffic.SrcCountry }
	if slices.ContainsFunc(slices.Collect(maps.Keys(r.Filters)), isNewField) || slices.ContainsFunc(r.Dimension.Fields(), func(field *traffic.Field) bool { return isNewField(field.ID) }) {
		return true
	}
	return r.Layer != traffic.DefaultLayer || r.HasSubset() || r.hasKeyTable() || r.BaselineFactor > 0 || r.Announce || r.hasPrefixLengths() || r.Dimension == traffic.DstAddr && strings.Contains(r.Key, "/")
}

// buildGrouping returns the dimension that the rule ranks, if it has By.
func (r Rule) buildGrouping() traffic.Grouping {
	if r.By == "" {
		return ""
	}
	return traffic.Grouping(r.By + traffic.FieldSeparator + r.Dimension.String())
}

// selectGroup returns the rule whose scope is one group of r, such as the region "fra". It returns r for the group "".
func (r Rule) selectGroup(group string) Rule {
	if group == "" {
		return r
	}
	if name, isLabel := strings.CutPrefix(r.By, traffic.LabelAttributePrefix); isLabel {
		filter := traffic.LabelFilter{}
		maps.Copy(filter, r.MatchLabels)
		filter[name], r.MatchLabels = group, filter
	} else {
		r.Region = strings.ReplaceAll(group, "%2B", traffic.FieldSeparator)
	}
	r.By, r.group = "", group
	return r
}

// selectResult returns the rule and the key of one result of r's candidates.
func (r Rule) selectResult(resultKey string) (_ Rule, key string) {
	if group, key, isGrouped := strings.Cut(resultKey, traffic.FieldSeparator); r.By != "" && isGrouped {
		return r.selectGroup(group), key
	}
	return r, resultKey
}

// listEntries returns those that name key in the rule's group, by falling precedence.
func (r Rule) listEntries(key string) []string {
	if r.group == "" {
		return []string{key}
	}
	return []string{r.group + traffic.FieldSeparator + key, wildcard + traffic.FieldSeparator + key, r.group + traffic.FieldSeparator + wildcard}
}

// findThresholds returns those of key. Each key clears at the same share of its threshold.
func (r Rule) findThresholds(key string) (_ Thresholds, isListed bool) {
	above, entries := r.Above, r.listEntries(key)
	if index := slices.IndexFunc(entries, func(entry string) bool { return r.KeyThresholds[entry] > 0 }); index >= 0 {
		above, isListed = r.KeyThresholds[entries[index]], true
	}
	switch above = max(above, r.BaselineFactor*r.baselines[entries[0]].Rate); {
	case r.ClearBelow == 0 && r.BaselineFactor > 0: // That is halfway back to the usual rate, so a key that hovers fires once.
		return Thresholds{Above: above, ClearBelow: above / math.Sqrt(r.BaselineFactor)}, isListed
	case above == r.Above:
		return r.applyDefaults(), isListed
	case r.ClearBelow == 0:
		return Thresholds{Above: above, ClearBelow: above}, isListed
	}
	return Thresholds{Above: above, ClearBelow: above * r.ClearBelow / r.Above}, isListed
}

// mayBePastThreshold reports whether a result of the rule's candidates needs a test of its bounds.
func (r Rule) mayBePastThreshold(result query.Result) bool {
	rule, key := r.selectResult(result.Key)
	thresholds, _ := rule.findThresholds(key)
	return result.IsUnknown || rule.convertToRate(result.Estimate+result.SplitLoss) > thresholds.Above && rule.appliesTo(key)
}

// findSubjectThresholds is findThresholds for a key that may begin with its group.
func (r Rule) findSubjectThresholds(subject string) Thresholds {
	rule, key := r.selectResult(subject)
	thresholds, _ := rule.findThresholds(key)
	return thresholds
}

// appliesTo reports whether key is listed or can be ranked, and has no exception. An excepted prefix includes every key within it.
// A threshold that names both the group and the key, such as "lab+22", overrides the exceptions "lab+*" and "*+22".
func (r Rule) appliesTo(key string) bool {
	keys := []string{key}
	if head, prefix, isAddress := r.cutPrefix(key); isAddress && len(r.Except) > 0 {
		for bits := range prefix.Bits() {
			keys = append(keys, head+netip.PrefixFrom(prefix.Addr(), bits).Masked().String())
		}
	}
	_, isNamed := r.KeyThresholds[r.listEntries(key)[0]]
	for _, outer := range keys {
		for precedence, entry := range r.listEntries(outer) {
			if _, isExcepted := slices.BinarySearch(r.Except, entry); isExcepted && (precedence == 0 || !isNamed) {
				return false
			}
		}
	}
	_, isListed := r.findThresholds(key)
	return isListed || r.IsBelow() || r.Above > 0 && !r.isListedOnly && (r.Key != "" || r.isRanked(key))
}

// hasPrefixEntries reports whether an entry can name a prefix of several keys. It is then the last field.
func (r Rule) hasPrefixEntries() bool {
	return r.ranksAddresses() || r.Dimension == traffic.CustomerSrcPrefix || r.Dimension == traffic.DstPortSrcPrefix
}

// cutPrefix returns that field of key, and the text before it, such as "acme+".
func (r Rule) cutPrefix(key string) (head string, _ netip.Prefix, isAddress bool) {
	head = key[:strings.LastIndex(key, traffic.FieldSeparator)+1]
	prefix, isAddress := parsePrefix(key[len(head):])
	return head, prefix, isAddress && r.hasPrefixEntries()
}

func (r Rule) ranksAddresses() bool {
	return r.Dimension == traffic.DstAddr || r.Dimension == traffic.SrcPrefix
}

// parsePrefix accepts an address as the prefix of only itself.
func parsePrefix(text string) (_ netip.Prefix, isValid bool) {
	if address, err := netip.ParseAddr(text); err == nil {
		return netip.PrefixFrom(address, address.BitLen()), true
	}
	prefix, err := netip.ParsePrefix(text)
	return prefix, err == nil
}

// findLowestAbove returns the lowest threshold of any key, or 0.
func (r Rule) findLowestAbove() float64 {
	lowest := r.Above
	for _, above := range r.KeyThresholds {
		lowest = min(cmp.Or(lowest, above), above)
	}
	return lowest
}

// completeAbove gives a rule with only KeyThresholds the lowest of them as Above, for the traffic that has no key, such as loss.
func (r Rule) completeAbove() Rule {
	if r.Above == 0 && len(r.KeyThresholds) > 0 {
		r.Above, r.isListedOnly = r.findLowestAbove(), true
	}
	return r
}

// validateKeyTable checks the keys by, thresholds, except and the prefix lengths.
func (r Rule) validateKeyTable() error {
	_, grouping, groupingErr := traffic.ParseGrouping(string(r.buildGrouping()))
	maxIPv4Length, maxIPv6Length := 32, 128
	if r.Dimension == traffic.SrcPrefix {
		maxIPv4Length, maxIPv6Length = traffic.IPv4PrefixBits, traffic.IPv6PrefixBits
	}
	switch {
	case r.By != "" && r.By != traffic.RegionAttribute && !strings.HasPrefix(r.By, traffic.LabelAttributePrefix):
		return fmt.Errorf("by is %q, not %s or %sNAME", r.By, traffic.RegionAttribute, traffic.LabelAttributePrefix)
	case r.By != "" && (groupingErr != nil || len(grouping.ListAttributes()) != 1):
		return fmt.Errorf("by is %q, and takes one region or label beside at most %d fields", r.By, traffic.MaxFieldCount-1)
	case r.By != "" && (r.Edge != "" || r.Labels[groupLabel] != ""):
		return fmt.Errorf("a rule with by has no edge, and no label %q", groupLabel)
	case r.By != "" && r.Key != "" && slices.ContainsFunc(r.Dimension.Fields(), func(field *traffic.Field) bool { return r.Filters[field.ID] != "" }):
		return errors.New("a rule with by and a key has no filter on a field of its dimension")
	case r.hasKeyTable() && r.IsBelow():
		return errors.New("a rule with below has no by, thresholds or except")
	case r.Key != "" && (r.By == "" && r.hasKeyTable() || r.hasPrefixLengths()):
		return errors.New("a rule with a key has no prefix length, and without by has no thresholds or except")
	case r.Window > 0 && (r.By != "" || len(r.KeyThresholds) > 0 || r.hasPrefixLengths()):
		return errors.New("a rule with by, thresholds or a prefix length has no window")
	case r.Above == 0 && r.ClearBelow != 0 && len(r.KeyThresholds) > 0:
		return errors.New("clear_below needs above, since each of thresholds clears at the same share")
	case r.hasPrefixLengths() && !r.ranksAddresses():
		return fmt.Errorf("a prefix length needs dimension %s or %s, not %s", traffic.SrcPrefix, traffic.DstAddr, r.Dimension)
	case min(r.PrefixLength, r.IPv6PrefixLength) < 0 || r.PrefixLength > maxIPv4Length || r.IPv6PrefixLength > maxIPv6Length:
		return fmt.Errorf("prefix lengths are %d and %d, outside [1, %d] for IPv4 or [1, %d] for IPv6", r.PrefixLength, r.IPv6PrefixLength, maxIPv4Length, maxIPv6Length)
	}
	_, err := r.normalizeEntries()
	return err
}

// normalizeEntries returns a copy of r whose entries have the form of the keys in answers. Except then ascends.
func (r Rule) normalizeEntries() (Rule, error) {
	thresholds, exceptions := map[string]float64{}, []string(nil)
	for _, text := range r.Except {
		entry, err := r.normalizeEntry(text)
		if err != nil {
			return r, fmt.Errorf("except: %w", err)
		}
		exceptions = append(exceptions, entry)
	}
	slices.Sort(exceptions)
	for _, text := range slices.Sorted(maps.Keys(r.KeyThresholds)) {
		entry, err := r.normalizeEntry(text)
		above := r.KeyThresholds[text]
		_, isExcepted := slices.BinarySearch(exceptions, entry)
		switch key, isAnyGroup := strings.CutPrefix(entry, wildcard+traffic.FieldSeparator); {
		case err != nil:
			return r, fmt.Errorf("thresholds: %w", err)
		case !(above >= minThreshold && above <= maxThreshold):
			return r, fmt.Errorf("the threshold of %q is %g, outside [%g, %g]", text, above, minThreshold, maxThreshold)
		case thresholds[entry] != 0 || isExcepted:
			return r, fmt.Errorf("%q is named twice in thresholds and except", entry)
		case isAnyGroup && r.By != "" && !r.isRanked(key):
			return r, fmt.Errorf("thresholds: %q has another length than the rule's keys, so it needs its group, as in GROUP+%s", text, key)
		}
		thresholds[entry] = above
	}
	if r.Except = slices.Compact(exceptions); len(thresholds) > 0 {
		r.KeyThresholds = thresholds
	}
	return r, nil
}

// isRanked reports whether a ranking of the rule's addresses can have key.
func (r Rule) isRanked(key string) bool {
	_, prefix, isAddress := r.cutPrefix(key)
	return !isAddress || prefix.Bits() == r.findPrefixLength(prefix.Addr())
}

// findPrefixLength returns that of the rule's key that has address.
func (r Rule) findPrefixLength(address netip.Addr) int {
	switch isSource := r.Dimension != traffic.DstAddr; {
	case isSource && address.Is4():
		return cmp.Or(r.PrefixLength, traffic.IPv4PrefixBits)
	case isSource:
		return cmp.Or(r.IPv6PrefixLength, traffic.IPv6PrefixBits)
	case address.Is4():
		return cmp.Or(r.PrefixLength, address.BitLen())
	}
	return cmp.Or(r.IPv6PrefixLength, address.BitLen())
}

// normalizeEntry takes a text without a group for a key in any group or, if the rule has a key, for a group.
func (r Rule) normalizeEntry(text string) (string, error) {
	if text == "" || len(text) > maxTextBytes {
		return "", fmt.Errorf("an entry has %d bytes, outside [1, %d]", len(text), maxTextBytes)
	}
	if r.By == "" {
		return r.normalizeEntryKey(text), validateKey(r.Dimension, text)
	}
	group, key, _ := strings.Cut(text, traffic.FieldSeparator)
	switch {
	case r.Key != "" && key != "" && key != wildcard:
		return "", fmt.Errorf("%q is not a group, which a rule with by and a key expects", text)
	case r.Key != "":
		key = wildcard
	case key != wildcard && strings.Count(text, traffic.FieldSeparator) < len(r.Dimension.Fields()):
		group, key = wildcard, text
	}
	switch {
	case group == "" || group == wildcard && key == wildcard:
		return "", fmt.Errorf("%q names neither a group nor a key", text)
	case key == wildcard:
		return group + traffic.FieldSeparator + key, nil
	}
	return group + traffic.FieldSeparator + r.normalizeEntryKey(key), validateKey(r.Dimension, key)
}

// normalizeEntryKey takes an IPv4-mapped address, as dual-stack servers log it, for the IPv4 address. Only a forged IPv6 packet has such a destination.
func (r Rule) normalizeEntryKey(key string) string {
	const mappingBits = 96
	values, _ := r.Dimension.SplitKey(key) // validateKey reports any error.
	for index, value := range values {
		if prefix, _ := parsePrefix(value); r.Dimension.Fields()[index].ID == traffic.DstAddr && prefix.Addr().Is4In6() && prefix.Bits() >= mappingBits {
			values[index] = netip.PrefixFrom(prefix.Addr().Unmap(), prefix.Bits()-mappingBits).String()
			key = strings.Join(values, traffic.FieldSeparator)
		}
	}
	return query.NormalizeKey(r.Dimension, key)
}

// checkGroupedEntries fails if one of the KeyThresholds of a rule with By names an unknown group or customer. No answer
// shows that, since the keys of "GROUP+*" and "*+KEY" are only ranked.
func (r Rule) checkGroupedEntries(cluster Cluster) error {
	if r.By == "" || len(r.KeyThresholds) == 0 {
		return nil
	}
	customers, err := cluster.LoadCustomers()
	if err != nil {
		return err
	}
	current, firstEntry, cause := cluster.ReadCatalog(), "", ""
	labelName, isLabel := strings.CutPrefix(r.By, traffic.LabelAttributePrefix)
	isLabelValue := map[string]bool{wildcard: true, traffic.NoneName: true}
	if isLabel {
		current.VisitLabels(func(_, _, _ string, labels traffic.Labels) { isLabelValue[labels[labelName]] = true })
	}
	for entry := range r.KeyThresholds {
		if firstEntry != "" && entry > firstEntry {
			continue
		}
		switch group, key, _ := strings.Cut(entry, traffic.FieldSeparator); {
		case r.By == traffic.RegionAttribute && group != wildcard && !current.HasRegion(r.selectGroup(group).Region):
			firstEntry, cause = entry, "whose group is no region of the fleet"
		case isLabel && !isLabelValue[group]:
			firstEntry, cause = entry, "whose group is no value of the label "+labelName
		case group == wildcard && !r.isRanked(key): // An earlier release has accepted that for a pair.
			firstEntry, cause = entry, "which has another length than the rule's keys, and so needs its group"
		case group == wildcard && r.Dimension.HasCustomer():
			if _, err := r.Dimension.ParseKey(key, customers); errors.Is(err, traffic.ErrUnknownCustomer) {
				firstEntry, cause = entry, "which is not in the customer map"
			}
		}
	}
	if firstEntry == "" {
		return nil
	}
	return fmt.Errorf("thresholds names %q, %s", firstEntry, cause)
}

// validateKey accepts an unknown customer, since the customer map can change later. The evaluation reports that.
func validateKey(dimension traffic.Dimension, key string) error {
	if _, isAddress := parsePrefix(key); isAddress && dimension == traffic.DstAddr {
		_, err := dimension.ParseKey(key, nil)
		return err
	}
	if _, err := query.ParseKeyRange(dimension, key, nil); !errors.Is(err, query.ErrUnknownCustomer) {
		return err
	}
	return nil
}
