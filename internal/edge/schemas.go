package edge

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/edge/uplink"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

const (
	configurationFileName = "configuration"
	fetchRetryDelay       = time.Second
	// After addressChangeBurst changes of the coordinators' addresses, one is applied in each addressChangeInterval.
	addressChangeBurst, addressChangeInterval = 4, 2 * time.Second
)

// schemaStore holds the newest configuration and its customer maps, also on disk, so
// that an edge that restarts while its coordinators are unreachable counts correctly.
type schemaStore struct {
	path      string
	cache     *CustomerCache
	logger    *slog.Logger
	changed   chan struct{}
	writeFile func(path string, data []byte) error

	mutex         sync.Mutex
	configuration *ingestpb.Configuration
	maps          map[uint64]*customer.Map
	// lastMap is the last result of selectSchema, or the newest stored map if there was no configuration.
	lastMap *customer.Map
	// isFromLeader is false while configuration is the stored one, which may be out of date.
	isFromLeader bool
}

func loadSchemaStore(directory string, cache *CustomerCache, logger *slog.Logger) *schemaStore {
	s := &schemaStore{
		path:      filepath.Join(directory, configurationFileName),
		cache:     cache,
		logger:    logger,
		changed:   make(chan struct{}, 1),
		writeFile: writeChecksummedFile,
	}
	var isAbsent bool
	isDone := loadChecksummedFile(s.path, func(data []byte, err error) {
		isAbsent = errors.Is(err, fs.ErrNotExist)
		if err == nil {
			err = s.applyStored(data)
		}
		if err != nil && !isAbsent {
			logger.Warn("the stored configuration is unreadable; waiting for a coordinator's", "error", err)
		}
	})
	switch {
	case !isDone:
		logger.Warn("the disk does not respond; the edge counts no customer until it does, or a coordinator sends the configuration")
	case isAbsent:
		if s.lastMap = cache.loadNewestStored(); s.lastMap == nil {
			logger.Info("the edge has no configuration yet; it keeps its samples, and counts them by customer once it reaches a coordinator")
		}
	default:
		_ = s.loadMaps(s.getConfiguration(), func(uint64, []byte) ([]byte, error) { return nil, fs.ErrNotExist }) // run repeats it, and logs the error.
	}
	return s
}

// applyStored takes the content of the configuration's file, unless a leader has sent a configuration meanwhile.
func (s *schemaStore) applyStored(data []byte) error {
	stored, err := decodeConfiguration(data)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && !s.isFromLeader {
		s.configuration = stored
		wait.SendSignal(s.changed)
	}
	return err
}

// acceptsUnverifiedClock reports whether the newest configuration states that the shard reads summary.MarkClockUnverified.
func (s *schemaStore) acceptsUnverifiedClock() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.configuration.GetAcceptsUnverifiedClock()
}

// readStoredConfiguration returns the configuration that is stored in directory, or nil if that is not readable.
func readStoredConfiguration(directory string) *ingestpb.Configuration {
	data, err := readChecksummedFile(filepath.Join(directory, configurationFileName))
	if err != nil {
		return nil
	}
	configuration, _ := decodeConfiguration(data) // loadSchemaStore logs the error.
	return configuration
}

// decodeConfiguration returns nil with an error, so that no part of a damaged file is used.
func decodeConfiguration(data []byte) (*ingestpb.Configuration, error) {
	configuration := &ingestpb.Configuration{}
	if err := proto.Unmarshal(data, configuration); err != nil {
		return nil, err
	}
	return configuration, nil
}

func (s *schemaStore) replace(configuration *ingestpb.Configuration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if configuration.GetIsUnconfirmed() {
		configuration = proto.CloneOf(configuration)
		configuration.Schemas = mergeSchemas(s.configuration.GetSchemas(), configuration.GetSchemas())
		configuration.ShardCount = max(configuration.GetShardCount(), s.configuration.GetShardCount())
	}
	if s.isFromLeader && proto.Equal(configuration, s.configuration) {
		return
	}
	s.configuration = configuration
	s.isFromLeader = true
	wait.SendSignal(s.changed)
}

// mergeSchemas returns the schemas to use when a catalog that may have lost the newest of own sends unconfirmed.
// It takes from unconfirmed only those that start no earlier than the newest of own.
func mergeSchemas(own, unconfirmed []*ingestpb.Schema) []*ingestpb.Schema {
	if len(own) == 0 {
		return unconfirmed
	}
	index := slices.IndexFunc(unconfirmed, func(schema *ingestpb.Schema) bool { return schema.GetFirstEpoch() >= own[len(own)-1].GetFirstEpoch() })
	switch index {
	case -1:
		return own
	case 0:
		return unconfirmed
	}
	earlier := slices.DeleteFunc(slices.Clone(own), func(schema *ingestpb.Schema) bool {
		return schema.GetFirstEpoch() >= unconfirmed[index].GetFirstEpoch()
	})
	return append(earlier, unconfirmed[index:]...)
}

// schemaLink is the part of uplink.Uplink that a schemaStore uses.
type schemaLink interface {
	SetAddresses(addresses []string)
	SetLookupAddresses(addresses []string)
	NotifySealed()
	FetchCustomerMap(ctx context.Context, digest uint64, base []byte) ([]byte, error)
}

// run applies each new configuration until ctx ends. Until a leader states the coordinators'
// addresses, the edge dials both the stored ones and credentialAddresses.
func (s *schemaStore) run(ctx context.Context, link schemaLink, credentialAddresses []string) {
	// Two shards whose catalogs disagree each send the edge to the other, and a new address is dialed at once.
	addressChanges := rate.NewLimiter(rate.Every(addressChangeInterval), addressChangeBurst)
	failureLog := rate.Sometimes{Interval: time.Minute}
	var previousAddresses []string
	// A write that hangs must not delay the next configuration. unsaved holds only the newest one.
	unsaved := make(chan *ingestpb.Configuration, 1)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer close(unsaved)
	writer.Go(func() {
		for configuration := range unsaved {
			s.cache.saveFiles()
			s.save(configuration)
		}
	})
	for {
		s.mutex.Lock()
		configuration := s.configuration
		isFromLeader := s.isFromLeader
		s.mutex.Unlock()
		addresses := configuration.GetCoordinatorAddresses()
		if !isFromLeader {
			addresses = slices.Concat(addresses, credentialAddresses)
		} else if !slices.ContainsFunc(addresses, uplink.IsLoopback) {
			// An advertised address is for other hosts, and a coordinator's own may not reach it, as behind a NAT.
			addresses = slices.Concat(addresses, slices.DeleteFunc(slices.Clone(credentialAddresses), func(address string) bool { return !uplink.IsLoopback(address) }))
		}
		if !slices.Equal(addresses, previousAddresses) {
			wait.Sleep(ctx, addressChanges.Reserve().Delay())
		}
		previousAddresses = addresses
		link.SetAddresses(addresses)
		link.SetLookupAddresses(configuration.GetLookupAddresses())
		var retry <-chan time.Time
		err := s.loadMaps(configuration, func(digest uint64, base []byte) ([]byte, error) { return link.FetchCustomerMap(ctx, digest, base) })
		if err != nil {
			failureLog.Do(func() {
				s.logger.Warn("load a customer map; the customers that it changes are not counted while it is in force", "error", err)
			})
			retry = time.After(fetchRetryDelay)
		} else if isFromLeader {
			select {
			case <-unsaved:
			default:
			}
			unsaved <- configuration
			link.NotifySealed() // Held summaries may have waited for a map.
		}
		select {
		case <-ctx.Done():
			return
		case <-s.changed:
		case <-retry:
		}
	}
}

func (s *schemaStore) save(configuration *ingestpb.Configuration) {
	data, err := proto.Marshal(configuration)
	if err == nil {
		err = s.writeFile(s.path, data)
	}
	if err != nil {
		s.logger.Warn("store the configuration", "error", err)
	}
}

// loadMaps installs each map of configuration that it can load, also if another fails.
func (s *schemaStore) loadMaps(configuration *ingestpb.Configuration, fetch mapFetcher) error {
	maps := map[uint64]*customer.Map{}
	var errs []error
	for _, schema := range configuration.GetSchemas() {
		if digest := schema.GetCustomerMapDigest(); digest != 0 {
			var err error
			maps[digest], err = s.cache.load(digest, fetch)
			errs = append(errs, err)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.maps = maps
	return errors.Join(errs...)
}

// isCurrent reports whether the store has a leader's configuration with all of its customer maps.
func (s *schemaStore) isCurrent() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isFromLeader && !slices.ContainsFunc(s.configuration.GetSchemas(), func(schema *ingestpb.Schema) bool {
		return s.maps[schema.GetCustomerMapDigest()].Digest() != schema.GetCustomerMapDigest()
	})
}

// selectSchema returns what to count in epoch. If the schema's customer map has not arrived, it returns the previous one and
// its digest. The coordinators then still count each customer whose addresses have not changed.
func (s *schemaStore) selectSchema(epoch traffic.Epoch) (sketch.Schema, *customer.Map) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	schemas := s.configuration.GetSchemas()
	if len(schemas) == 0 {
		return sketch.Schema{Kind: traffic.DefaultSketch, Dimensions: traffic.DefaultDimensions(), CustomerMapDigest: s.lastMap.Digest()}, s.lastMap
	}
	selected := schemas[0]
	for _, schema := range schemas {
		if traffic.Epoch(schema.GetFirstEpoch()) <= epoch || schema == schemas[0] {
			if selected = schema; s.maps[schema.GetCustomerMapDigest()].Digest() == schema.GetCustomerMapDigest() {
				s.lastMap = s.maps[schema.GetCustomerMapDigest()]
			}
		}
	}
	result := convertSchema(selected)
	result.CustomerMapDigest = s.lastMap.Digest()
	return result, s.lastMap
}

// findSchema returns the schema that the newest configuration states for epoch, and its customer map, which is nil until that has arrived.
func (s *schemaStore) findSchema(epoch traffic.Epoch) (_ sketch.Schema, _ *customer.Map, isKnown bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, schema := range slices.Backward(s.configuration.GetSchemas()) {
		if traffic.Epoch(schema.GetFirstEpoch()) <= epoch {
			return convertSchema(schema), s.maps[schema.GetCustomerMapDigest()], true
		}
	}
	return sketch.Schema{}, nil, false
}

func convertSchema(schema *ingestpb.Schema) sketch.Schema {
	converted := sketch.Schema{Kind: traffic.SketchKind(schema.GetSketch()), CustomerMapDigest: schema.GetCustomerMapDigest(), HashSecret: schema.GetHashSecret()}
	for _, number := range schema.GetDimensions() {
		// A newer coordinator may name a dimension that this release lacks.
		if dimension := traffic.Dimension(number); dimension.IsPushable() {
			converted.Dimensions = append(converted.Dimensions, dimension)
		}
	}
	return converted
}

// getConfiguration returns the newest configuration, which may be nil and must not be modified.
func (s *schemaStore) getConfiguration() *ingestpb.Configuration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.configuration
}

// listAddresses returns the coordinators' addresses in the newest configuration.
func (s *schemaStore) listAddresses() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.configuration.GetCoordinatorAddresses()
}
