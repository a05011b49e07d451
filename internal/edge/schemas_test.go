package edge

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// A restored leader sent the backup's customer map, and edges returned to it.
func TestUnconfirmedConfigurationRetainsALaterCustomerMap(t *testing.T) {
	type datedMap struct {
		firstEpoch int64
		digest     uint64
	}
	newConfiguration := func(maps []datedMap, isUnconfirmed bool) *ingestpb.Configuration {
		configuration := &ingestpb.Configuration{IsUnconfirmed: isUnconfirmed}
		for _, dated := range maps {
			configuration.Schemas = append(configuration.Schemas, &ingestpb.Schema{FirstEpoch: dated.firstEpoch, CustomerMapDigest: dated.digest})
		}
		return configuration
	}
	for name, test := range map[string]struct {
		own, received, expected []datedMap
		isConfirmed             bool
	}{
		"lost":              {own: []datedMap{{20, 2}}, received: []datedMap{{10, 1}}, expected: []datedMap{{20, 2}}},
		"lost and repeated": {own: []datedMap{{20, 2}}, received: []datedMap{{10, 1}, {30, 2}}, expected: []datedMap{{20, 2}, {30, 2}}},
		"lost and replaced": {own: []datedMap{{20, 2}}, received: []datedMap{{30, 3}}, expected: []datedMap{{30, 3}}},
		"lost and given up": {own: []datedMap{{20, 2}}, received: []datedMap{{10, 1}}, expected: []datedMap{{10, 1}}, isConfirmed: true},
		"renumbered":        {own: []datedMap{{10, 1}, {20, 2}}, received: []datedMap{{10, 1}, {20, 3}}, expected: []datedMap{{10, 1}, {20, 3}}},
		"new edge":          {received: []datedMap{{10, 1}}, expected: []datedMap{{10, 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			store := loadSchemaStore(directory, NewCustomerCache(directory), slog.Default())
			store.replace(newConfiguration(test.own, false))
			store.replace(newConfiguration(test.received, !test.isConfirmed))
			var actual []datedMap
			for _, schema := range store.getConfiguration().GetSchemas() {
				actual = append(actual, datedMap{schema.GetFirstEpoch(), schema.GetCustomerMapDigest()})
			}
			if !slices.Equal(actual, test.expected) {
				t.Errorf("the edge has the maps %v, expected %v", actual, test.expected)
			}
		})
	}
}

type recordingLink struct {
	addresses []string
	maps      map[uint64]*customer.Map
}

func (l *recordingLink) FetchCustomerMap(_ context.Context, digest uint64, _ []byte) ([]byte, error) {
	return l.maps[digest].Encode(), nil
}

func (l *recordingLink) SetAddresses(addresses []string) { l.addresses = addresses }

func (l *recordingLink) SetLookupAddresses([]string) {}

func (l *recordingLink) NotifySealed() {}

// The write of one configuration delayed the addresses of the next.
func TestAddressesChangeWhileAWriteHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, isResponsive := t.TempDir(), make(chan struct{})
		store, link := loadSchemaStore(directory, NewCustomerCache(directory), slog.Default()), new(recordingLink)
		store.writeFile = func(path string, data []byte) error {
			<-isResponsive
			return writeChecksummedFile(path, data)
		}
		go store.run(t.Context(), link, nil)
		for _, address := range []string{"a:1", "b:1", "c:1"} {
			store.replace(&ingestpb.Configuration{CoordinatorAddresses: []string{address}})
			if synctest.Wait(); !slices.Equal(link.addresses, []string{address}) {
				t.Errorf("the edge dials %v, expected %s", link.addresses, address)
			}
		}
		close(isResponsive)
		synctest.Wait()
		if stored := loadSchemaStore(directory, nil, slog.Default()).listAddresses(); !slices.Equal(stored, []string{"c:1"}) {
			t.Errorf("the stored addresses are %v, expected c:1", stored)
		}
	})
}

// The write of a new customer map delayed its use.
func TestCustomerMapChangesWhileAWriteHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, isResponsive := t.TempDir(), make(chan struct{})
		cache, link := NewCustomerCache(directory), &recordingLink{maps: map[uint64]*customer.Map{}}
		cache.writeFile = func(path string, data []byte) error {
			<-isResponsive
			return configfile.WriteFile(path, data)
		}
		store := loadSchemaStore(directory, cache, slog.Default())
		go store.run(t.Context(), link, nil)
		var expected uint64
		for _, name := range []string{"a", "b", "c"} {
			customers, err := customer.ReadCSV(strings.NewReader("prefix,customer\n192.0.2.0/24,"+name), nil)
			testkit.RequireNoError(t, err)
			expected = customers.Digest()
			link.maps[expected] = customers
			store.replace(&ingestpb.Configuration{Schemas: []*ingestpb.Schema{{CustomerMapDigest: expected}}})
			if synctest.Wait(); !store.isCurrent() {
				t.Errorf("the edge lacks the map of %s", name)
			}
		}
		close(isResponsive)
		synctest.Wait()
		if stored, _ := loadSchemaStore(directory, NewCustomerCache(directory), slog.Default()).selectSchema(0); stored.CustomerMapDigest != expected {
			t.Errorf("the stored map has digest %x, expected %x", stored.CustomerMapDigest, expected)
		}
	})
}

func TestEdgeCountsUnderItsPreviousMapUntilTheNextArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		previous, err := customer.ReadCSV(strings.NewReader("prefix,customer\n192.0.2.0/24,a"), nil)
		testkit.RequireNoError(t, err)
		store := loadSchemaStore(directory, NewCustomerCache(directory), slog.Default())
		go store.run(t.Context(), &recordingLink{maps: map[uint64]*customer.Map{previous.Digest(): previous}}, nil)
		expectPrevious := func(store *schemaStore, subject string) {
			synctest.Wait()
			if schema, customers := store.selectSchema(10); schema.CustomerMapDigest != previous.Digest() || customers.Digest() != previous.Digest() {
				t.Errorf("%s, the edge counts under the map %x, expected %x", subject, schema.CustomerMapDigest, previous.Digest())
			}
		}
		own, absent := &ingestpb.Schema{CustomerMapDigest: previous.Digest()}, &ingestpb.Schema{FirstEpoch: 5, CustomerMapDigest: 7}
		for _, schemas := range [][]*ingestpb.Schema{{own}, {own, absent}, {absent}} {
			store.replace(&ingestpb.Configuration{Schemas: schemas})
			expectPrevious(store, fmt.Sprint("with the schemas ", schemas))
		}
		testkit.RequireNoError(t, os.Remove(store.path))
		expectPrevious(loadSchemaStore(directory, NewCustomerCache(directory), slog.Default()), "without its configuration")
	})
}
