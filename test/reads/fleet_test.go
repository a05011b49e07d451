// Package reads compares every kind of read with the true counts, on a cluster in virtual time.
package reads

import (
	"cmp"
	"errors"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/testkit/geotest"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// attributes are the parts of a dimension beside the fields. The labels are on regions, edges and interfaces, in that order.
var attributes = []string{"region", "edge", "label.continent", "label.role", "label.provider"}

type hostAttributes struct {
	name, region, continent, role string
	shard                         int
	providers                     [2]string
}

// router is the edge of the layer routers. It has only the first flow of the first host, on the interface xe-0.
var router = hostAttributes{"core-1", "core", "backbone", "none", 2, [2]string{"none", "none"}}

// hosts has the edges of the default layer. The even flows cross eth0, and the odd ones eth1.
var hosts = []hostAttributes{
	{"fra-1", "fra", "europe", "cache", 0, [2]string{"lumen", "arelion"}},
	{"fra-2", "fra", "europe", "none", 0, [2]string{"none", "lumen"}},
	{"ams-1", "ams", "europe", "cache", 1, [2]string{"lumen", "none"}},
	{"sin-1", "sin", "asia", "origin", 1, [2]string{"none", "none"}},
}

// columns has the value of each field in each flow of a host, and filters on it: of one value, and of several where the field permits.
var columns = map[string]struct {
	values  [flowCount]string
	filters map[string][]int
}{
	"src_prefix":    {[...]string{"10.0.0.0/24", "10.1.0.0/24", "10.1.1.0/24", "172.16.0.0/24", "2001:db8:1::/48"}, map[string][]int{"10.0.0.0/24": {0}, "10.1.0.0/16": {1, 2}}},
	"customer":      {[...]string{"acme", "acme", "none", "none", "globex"}, map[string][]int{"acme": {0, 1}, "none": {2, 3}}},
	"dst_port":      {[...]string{"443", "443", "53", "80", "443"}, map[string][]int{"443": {0, 1, 4}, "1-100": {2, 3}}},
	"protocol":      {[...]string{"tcp", "udp", "udp", "tcp", "tcp"}, map[string][]int{"udp": {1, 2}, "1-10": {0, 3, 4}}},
	"src_port":      {[...]string{"123", "1900", "1900", "11211", "123"}, map[string][]int{"123": {0, 4}, "1000-20000": {1, 2, 3}}},
	"dst_addr":      {[...]string{"192.0.2.0", "192.0.2.1", "192.0.2.2", "192.0.2.3", "2001:db8:f::1"}, map[string][]int{"2001:db8:f::1": {4}, "192.0.2.0/31": {0, 1}}},
	"tcp_flags":     {[...]string{"syn", "none", "none", "ack", "ack"}, map[string][]int{"ack": {3, 4}}},
	"packet_length": {[...]string{"100", "101", "102", "103", "104"}, map[string][]int{"101": {1}, "102-200": {2, 3, 4}}},
	"src_asn":       {[...]string{"64496", "64497", "64497", "64498", "none"}, map[string][]int{"64497": {1, 2}, "64496-64497": {0, 1, 2}}},
	"src_country":   {[...]string{"DE", "FR", "FR", "DE", "none"}, map[string][]int{"DE": {0, 3}}},
	"ttl":           {[...]string{"64", "64", "128", "255", "64"}, map[string][]int{"128": {2}, "60-130": {0, 1, 2, 4}}},
	"interface":     {[...]string{"eth0", "eth1", "eth0", "eth1", "eth0"}, map[string][]int{"eth1": {1, 3}, "eth0,eth1": {0, 1, 2, 3, 4}}},
}

const flowCount = 5

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// countPackets returns a count that differs between hosts, flows and epochs.
func countPackets(hostIndex, flowIndex int, epoch traffic.Epoch) uint64 {
	return uint64(100*(flowIndex+1) + 17*hostIndex + int(epoch%7))
}

func listFlows(hostIndex int, epoch traffic.Epoch) (flows []testcluster.Flow) {
	for index := range flowCount {
		parseNumber := func(field string) int { return must(strconv.Atoi(columns[field].values[index])) }
		packetCount := countPackets(hostIndex, index, epoch)
		flows = append(flows, testcluster.Flow{
			Source: netip.MustParsePrefix(columns["src_prefix"].values[index]).Addr(), Destination: netip.MustParseAddr(columns["dst_addr"].values[index]),
			SrcPort: uint16(parseNumber("src_port")), DstPort: uint16(parseNumber("dst_port")), TTL: traffic.EncodeOctet(uint8(parseNumber("ttl"))),
			Protocol: traffic.EncodeOctet(map[string]uint8{"tcp": 6, "udp": 17}[columns["protocol"].values[index]]),
			TCPFlags: map[string]uint16{"syn": traffic.EncodeOctet(2), "ack": traffic.EncodeOctet(16)}[columns["tcp_flags"].values[index]],
			Packets:  packetCount, Bytes: packetCount * uint64(parseNumber("packet_length")), Interface: columns["interface"].values[index],
		})
	}
	return flows
}

// fleet has hosts and router.
type fleet struct {
	*testcluster.Cluster
	t     *testing.T
	hosts []*testcluster.Host
}

func (f *fleet) setLabel(target catalog.LabelTarget, name, value string) {
	must(f.Admin().SetLabels(f.t.Context(), []api.LabelSet{{LabelTarget: target, Labels: traffic.Labels{name: strings.TrimSuffix(value, "none")}}}))
}

func (f *fleet) startHost(name string, edge api.NewEdge, listFlows func(traffic.Epoch) []testcluster.Flow) *testcluster.Host {
	host := f.NewHost(name)
	host.ListFlows = func(epoch traffic.Epoch, _ traffic.Direction) []testcluster.Flow { return listFlows(epoch) }
	testkit.RequireNoError(f.t, host.Enroll(edge))
	host.Start()
	return host
}

// startFleet returns after duration.
func startFleet(t *testing.T, duration time.Duration) *fleet {
	database := geotest.WriteFile(t, geotest.Record{Network: "10.0.0.0/16", ASN: 64496, Country: "DE"},
		geotest.Record{Network: "10.1.0.0/16", ASN: 64497, Country: "FR"}, geotest.Record{Network: "172.16.0.0/16", ASN: 64498, Country: "DE"})
	f := &fleet{t: t, Cluster: testcluster.Start(t, testcluster.Options{ShardCount: 2, MemberCount: 1, EditConfig: func(config *coordinator.Config) {
		config.Databases.ASNFile, config.Databases.CountryFile = database, database
	}})}
	f.AddLayerShard(catalog.Layer{Name: "routers"})
	must(f.Admin().SetCustomers(t.Context(), []byte("192.0.2.0/31,acme\n2001:db8:f::/48,globex\n198.51.100.0/24,dropped\n")))
	must(f.Admin().ChangeCustomers(t.Context(), []byte("192.0.2.0/31,acme\n2001:db8:f::/48,globex\n"), api.CustomerMapOptions{IsConfirmed: true}))
	time.Sleep(3 * traffic.EpochDuration)
	for index, h := range hosts {
		f.hosts = append(f.hosts, f.startHost(h.name, api.NewEdge{Region: h.region, Shard: &h.shard}, func(epoch traffic.Epoch) []testcluster.Flow { return listFlows(index, epoch) }))
		f.setLabel(catalog.LabelTarget{Region: h.region}, "continent", h.continent)
		f.setLabel(catalog.LabelTarget{Edge: h.name}, "role", h.role)
		for position, provider := range h.providers {
			f.setLabel(catalog.LabelTarget{Edge: h.name, Interface: "eth" + strconv.Itoa(position)}, "provider", provider)
		}
	}
	f.startHost(router.name, api.NewEdge{Region: router.region, Layer: "routers"}, func(epoch traffic.Epoch) []testcluster.Flow {
		flows := listFlows(0, epoch)[:1]
		flows[0].Interface = "xe-0"
		return flows
	})
	f.setLabel(catalog.LabelTarget{Region: router.region}, "continent", router.continent)
	time.Sleep(duration)
	return f
}

// createCustomerClient returns a client with a token for acme.
func (f *fleet) createCustomerClient() *client.Client {
	token := must(f.Admin().CreateToken(f.t.Context(), api.NewToken{Name: "portal", Role: api.RoleRead, Customer: "acme"}))
	return f.Shards[1][0].NewClient(token)
}

// retryPull repeats a read while the coordinator limits the rate of pulls.
func retryPull[Reply any](read func() (Reply, error)) (reply Reply, err error) {
	for range 60 {
		if reply, err = read(); !errors.Is(err, query.ErrPullLimited) {
			break
		}
		time.Sleep(time.Second)
	}
	return reply, err
}

// sumTruth returns the true count of each key of the read in parameters.
func sumTruth(parameters url.Values, start, end time.Time) map[string]float64 {
	counts, layerHosts, layerFlowCount := map[string]float64{}, hosts, flowCount
	if parameters.Has("layer") {
		layerHosts, layerFlowCount = []hostAttributes{router}, 1
	}
	for hostIndex, h := range layerHosts {
		for index := range layerFlowCount {
			values := map[string]string{"region": h.region, "edge": h.name, "label.continent": h.continent, "label.role": h.role, "label.provider": h.providers[index%2]}
			isMatch := true
			for _, condition := range slices.Concat(parameters["label"], []string{"region=" + parameters.Get("region"), "edge=" + parameters.Get("edge")}) {
				name, list, _ := strings.Cut(condition, "=")
				isMatch = isMatch && (list == "" || slices.Contains(strings.Split(list, ","), cmp.Or(values["label."+name], values[name])))
			}
			for name, column := range columns {
				values[name] = column.values[index]
				isMatch = isMatch && (!parameters.Has(name) || slices.Contains(column.filters[parameters.Get(name)], index))
			}
			if h == router {
				values["interface"] = "xe-0"
			}
			var key []string
			for name := range strings.SplitSeq(parameters.Get("dimension"), traffic.FieldSeparator) {
				key = append(key, values[name])
			}
			for epoch := traffic.EpochAt(start); epoch < traffic.EpochAt(end) && isMatch; epoch++ {
				count := float64(countPackets(hostIndex, index, epoch))
				if parameters.Get("measure") == "bytes" {
					count *= float64(100 + index)
				}
				counts[strings.Join(key, traffic.FieldSeparator)] += count
			}
		}
	}
	return counts
}
