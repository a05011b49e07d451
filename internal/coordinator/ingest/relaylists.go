package ingest

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// This file tells edges their region's relays, and relays their region's coordinators.

// siteRelays is what a Server knows of the catalog's relays. Server.mutex protects it.
type siteRelays struct {
	// announced is the catalog's list from which lists was built.
	announced []catalog.Relay
	// lists is indexed by region. A list is replaced only if it differs, so sessions compare pointers.
	lists map[string]*ingestpb.RelayList
	// streams is indexed by the relay's name, and has the newest stream last.
	streams map[string][]*relayStream
}

// updateLists reports whether relays differ from those of the last call.
func (r *siteRelays) updateLists(relays []catalog.Relay) bool {
	if slices.EqualFunc(relays, r.announced, catalog.Relay.Equal) {
		return false
	}
	lists := map[string]*ingestpb.RelayList{}
	for _, relay := range relays {
		if lists[relay.Region] == nil {
			lists[relay.Region] = &ingestpb.RelayList{}
		}
		lists[relay.Region].Relays = append(lists[relay.Region].Relays, &ingestpb.RelayEndpoint{Address: relay.Address, PublicKey: relay.PublicKey})
	}
	for region, list := range lists {
		if proto.Equal(list, r.lists[region]) {
			lists[region] = r.lists[region]
		}
	}
	r.announced, r.lists = relays, lists
	return true
}

// announceRelays applies the changes of current since announcedVersion to the relays' streams, and to the sessions of their regions.
func (s *Server) announceRelays(current *catalog.Catalog, announcedVersion uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ids, isKnown := current.ListEditedEdges(announcedVersion)
	if s.siteRelays.updateLists(current.ListRelays()) || !isKnown && len(s.siteRelays.lists) > 0 {
		ids = slices.Collect(maps.Keys(s.sessions))
	}
	for _, id := range ids {
		for _, session := range s.sessions[id] {
			if setRelays := s.selectRelays(current, session); setRelays != nil {
				session.sendInTurn(setRelays)
			}
			// An edge that has left the relay's region ends its channel itself, once it has another route, so that
			// it misses no pull. checkMember keeps its later epochs out of that relay's bundles.
			if session.channel != nil && !hasCredential(current, id) {
				session.channel.End(fmt.Errorf("edge %d is not enrolled", id))
			}
		}
	}
	for _, streams := range s.siteRelays.streams {
		for _, stream := range streams {
			s.assignRelay(current, stream)
		}
	}
}

// selectRelays returns a function that adds the relays of the session's region to a message, or nil if
// the session has them. A stream starts without relays. s.mutex must be held.
func (s *Server) selectRelays(current *catalog.Catalog, receiver *session) func(*ingestpb.CoordinatorMessage) {
	var list *ingestpb.RelayList
	if edge := current.Edge(receiver.edge); edge != nil {
		list = s.siteRelays.lists[edge.Region]
	}
	if list == receiver.sentRelays {
		return nil
	}
	if receiver.sentRelays = list; list == nil {
		list = &ingestpb.RelayList{}
	}
	return func(message *ingestpb.CoordinatorMessage) { message.Relays = list }
}

// assignRelay ends the stream of a removed relay, and sends any other the addresses of its region's shard, if those are new. s.mutex must be held.
func (s *Server) assignRelay(current *catalog.Catalog, r *relayStream) {
	if err := checkRelayRevocation(current, r.authenticated); err != nil {
		r.stream.End(err)
		return
	}
	number, _ := current.RegionShard(r.authenticated.Region)
	addresses := current.Shard(number).IngestAddresses()
	if number == s.config.Shard {
		addresses = s.config.ListAddresses()
	}
	if r.assignedAddresses == nil || !slices.Equal(addresses, r.assignedAddresses) {
		r.assignedAddresses = addresses
		assignment := &ingestpb.RelayAssignment{CoordinatorAddresses: addresses, AcceptsMessageParts: true}
		r.sendFrame(&ingestpb.RelayFrame{Content: &ingestpb.RelayFrame_Assignment{Assignment: assignment}})
	}
}

func (s *Server) addRelayStream(added *relayStream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	name := added.authenticated.Name
	streams := s.siteRelays.streams[name]
	if len(streams) == maxStreamsPerRelay {
		streams[0].stream.End(status.Errorf(codes.ResourceExhausted, "relay %q has opened %d newer streams", name, maxStreamsPerRelay))
		streams = slices.Delete(streams, 0, 1)
	}
	if s.siteRelays.streams == nil {
		s.siteRelays.streams = map[string][]*relayStream{}
	}
	s.siteRelays.streams[name] = append(streams, added)
	s.assignRelay(s.config.Store.State().Catalog, added)
}

func (s *Server) removeRelayStream(removed *relayStream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	name := removed.authenticated.Name
	s.siteRelays.streams[name] = slices.DeleteFunc(s.siteRelays.streams[name], func(other *relayStream) bool { return other == removed })
	if len(s.siteRelays.streams[name]) == 0 {
		delete(s.siteRelays.streams, name)
	}
}

// CountRelayedEdges returns, for each relay that has sent a frame within activityTimeout, the sessions of its newest stream.
func (s *Server) CountRelayedEdges() map[string]uint32 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	counts := make(map[string]uint32, len(s.siteRelays.streams))
	for name, streams := range s.siteRelays.streams {
		if newest := streams[len(streams)-1]; newest.activity.isActive() {
			newest.mutex.Lock()
			counts[name] = uint32(newest.sessionCount)
			newest.mutex.Unlock()
		}
	}
	return counts
}

// countDisconnectedRelays returns the relays of this shard's regions that CountRelayedEdges omits.
func (s *Server) countDisconnectedRelays() (relayCount int) {
	current, edgeCounts := s.config.Store.State().Catalog, s.CountRelayedEdges()
	for _, relay := range current.ListRelays() {
		_, isConnected := edgeCounts[relay.Name]
		if number, _ := current.RegionShard(relay.Region); number == s.config.Shard && !isConnected {
			relayCount++
		}
	}
	return relayCount
}
