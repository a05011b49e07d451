// Package analyze runs a whole capture, as one epoch of one edge, through the
// production sampler, sketch, summary and query code.
package analyze

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/edge/input/netflow"
	"github.com/rivermark/sketchmon/internal/edge/input/pcap"
	"github.com/rivermark/sketchmon/internal/edge/input/sflow"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	minProbability = 1e-6
	// exportedLayer names lengths as an sFlow exporter states them, usually with the frame check sequence.
	exportedLayer traffic.ByteLayer = "sflow_frame_length"
)

// Options describe how to count a capture.
type Options struct {
	// Probability is that with which each packet is sampled. At 1 the counts are exact.
	Probability float64
	// Seed determines which packets are sampled.
	Seed      uint64
	Customers *customer.Map
	Databases geo.Databases
	// Balancers are the prefixes of the load balancers whose tunnels count by their inner headers.
	Balancers []netip.Prefix
	// IsDirectionStated makes IsSFlow and IsNetFlow count only the samples of the request's direction.
	// Otherwise all count, unless that is known to count packets twice.
	IsDirectionStated bool
	// LocalPrefixes is as in pcap.Selector.
	LocalPrefixes []netip.Prefix
	// IsSFlow counts the sFlow samples in the capture's UDP payloads instead of its frames.
	IsSFlow bool
	// Exporter has the settings of every sFlow agent in the capture. Its Address is not used.
	Exporter sflow.ExporterConfig
	// IsNetFlow counts the NetFlow and IPFIX records in the capture's UDP payloads. NetFlow has the settings of every exporter.
	IsNetFlow bool
	NetFlow   netflow.ExporterConfig
	// Warn, if set, receives a sentence that explains an answer's wide bounds, or its choice of samples.
	Warn func(message string)

	// keepsRepeats counts every sample in any case, as tshark does.
	keepsRepeats bool
}

// Run answers request, whose Limit of 0 lists every key, about the capture in input. It
// always uses the keyed sketch without a size limit, so only sampling adds error.
func Run(ctx context.Context, input io.Reader, options Options, request query.Request) (*query.Answer, error) {
	if !(options.Probability >= minProbability && options.Probability <= 1) {
		return nil, fmt.Errorf("probability %g is outside [%g, 1]", options.Probability, minProbability)
	}
	balancers, err := packet.NewBalancers(options.Balancers)
	if err != nil {
		return nil, err
	}
	if !request.Dimension.IsValid() {
		return nil, errors.New("a dimension is required")
	}
	dimension, sampleFilters, remainder, err := request.SplitDerived()
	if err != nil {
		return nil, err
	}
	filter, err := traffic.ParseFilter(sampleFilters, options.Customers)
	if err != nil {
		return nil, err
	}
	schema := sketch.Schema{
		Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{dimension}, CustomerMapDigest: options.Customers.Digest(),
	}
	edge := traffic.Edge{ID: 1, Name: "capture", Region: "capture"}
	merged := aggregate.New(aggregate.Config{Schema: schema, Roster: aggregate.NewRoster([]traffic.Edge{edge})})

	random := rand.New(rand.NewPCG(options.Seed, 0))
	settings := meter.Settings{Probability: options.Probability, Schema: schema, Customers: options.Customers, Balancers: balancers}
	seed := random.Uint64()
	createCounter := func() *counter { return newCounter(settings, filter, seed) }
	var measurement meter.Measurement
	var mayCountTwice bool
	var facts netflow.CaptureFacts
	switch {
	case options.IsSFlow:
		measurement, mayCountTwice, err = options.measureSFlow(contextReader{ctx, input}, request.Direction, createCounter)
	case options.IsNetFlow:
		measurement, facts, err = options.measureNetFlow(contextReader{ctx, input}, request.Direction, filter.ListFields(dimension), createCounter())
	default:
		measurement, err = options.measureFrames(contextReader{ctx, input}, request.Direction, filter.ListFields(dimension), createCounter())
	}
	if err != nil {
		return nil, err
	}
	sealed, err := summary.Parse(summary.Seal(summary.Options{Edge: edge.ID, Schema: schema}, measurement, random))
	if err != nil {
		return nil, err
	}
	sealed.FilterFields = filter.ListFields(dimension)
	if err := merged.Add(edge.ID, sealed); err != nil {
		return nil, err
	}

	engine := query.Engine{
		Schema:      schema,
		Contract:    contract.Default(),
		Customers:   options.Customers,
		Databases:   options.Databases,
		Shards:      []query.Shard{query.LocalShard{Source: merged}},
		IsUnlimited: true,
	}
	remainder.Edge = edge.Name
	answer, err := engine.Query(ctx, remainder)
	if err != nil {
		return nil, err
	}
	if err := checkInterfaces(request, measurement.Interfaces); err != nil && answer.Coverage.CoveredCount > 0 {
		return nil, err
	}
	answer.Filters = request.Filters
	for index := 0; index < len(answer.Results) && slices.Contains(dimension.Fields(), traffic.Interface.Fields()[0]); index++ {
		answer.Results[index].Key = measurement.Interfaces.NameValues(answer.Results[index].Key)
	}
	if options.IsSFlow && answer.ByteLayer != "" {
		answer.ByteLayer = exportedLayer
	}
	if options.IsNetFlow {
		options.applyCaptureFacts(answer, facts)
	}
	if answer.CutOff > 0 {
		options.warn("the protocol, ports or TCP flags of some packets were cut off, so they count as none and raise the upper bounds")
	}
	if mayCountTwice {
		options.allowForRepeats(answer)
	}
	return answer, nil
}

// checkInterfaces refuses an interface in the filters or the keys of request on which the capture has no packet.
func checkInterfaces(request query.Request, counted traffic.InterfaceTotals) error {
	names := []string{request.Filters[traffic.Interface]}
	fields := request.Dimension.Fields()
	if index := slices.Index(fields, traffic.Interface.Fields()[0]); index >= 0 {
		// Only the name of a customer can have the separator.
		followsCustomer := slices.Contains(fields[:index], traffic.Customer.Fields()[0])
		for _, key := range request.Keys {
			parts := strings.Split(key, traffic.FieldSeparator)
			if extraCount := len(parts) - len(fields); extraCount >= 0 && followsCustomer {
				names = append(names, parts[index+extraCount])
			} else if extraCount >= 0 {
				names = append(names, parts[index])
			}
		}
	}
	for _, name := range names {
		if name != "" && name != traffic.NoneName && !counted.Contains(traffic.EncodeInterface(name)) {
			return query.NewBadRequest("the capture has no counted packet on interface %q; --dimension interface lists its interfaces", name)
		}
	}
	return nil
}

// counter counts the one dimension of its settings.
type counter struct {
	recorder meter.Recorder
	// samples is nil if the packet path suffices, which counts only pushable dimensions and has no filter.
	samples *sketch.SampleCounter
}

func newCounter(settings meter.Settings, filter traffic.Filter, seed uint64) *counter {
	c := &counter{recorder: meter.Recorder{IsUnbounded: true}}
	if dimension := settings.Schema.Dimensions[0]; !dimension.IsPushable() || len(filter) > 0 {
		c.samples = sketch.NewSampleCounter(sketch.SampleConfig{Dimension: dimension, Filter: filter, Probability: settings.Probability})
		c.recorder.ObserveSamples = c.samples.Add
	}
	c.recorder.Reset(settings, seed)
	return c
}

// completeMeasurement turns a measurement of c.recorder into that of the dimension.
func (c *counter) completeMeasurement(measurement meter.Measurement, direction traffic.Direction) meter.Measurement {
	measurement.Direction = direction
	if c.samples != nil {
		counted := c.samples.Measure(measurement)
		counted.Interfaces = measurement.Interfaces
		return counted
	}
	return measurement
}

func (o Options) measureFrames(input io.Reader, direction traffic.Direction, fields traffic.FieldSet, c *counter) (meter.Measurement, error) {
	drops, err := pcap.ReadFrames(input, func(frame *pcap.Frame) error {
		if fields.Contains(traffic.Interface) {
			// Linux's pseudo-interface "any" stands for all the others.
			if frame.Interface == "" || frame.Interface == "any" {
				return errors.New("the capture does not state the interface of each packet; only a pcapng file with named interfaces does")
			}
			c.recorder.SelectInterface(frame.Interface)
		}
		frame.Record(&c.recorder, pcap.Selector{Direction: direction, LocalPrefixes: o.LocalPrefixes})
		return nil
	})
	if err != nil {
		return meter.Measurement{}, err
	}
	drops.AddTo(&c.recorder.Totals)
	return c.completeMeasurement(c.recorder.Measure(), direction), nil
}

// contextReader ends a long read when its context is canceled.
type contextReader struct {
	ctx   context.Context
	input io.Reader
}

func (r contextReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.input.Read(buffer)
}
