package replica

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc"
)

// Node is a running member. Its methods are safe for concurrent use.
type Node struct{}

// Bootstrap creates a new group: it writes the data of members[i] to directories[i].
// writeState, which may be nil, is called once to write the state machine's first keys.
func Bootstrap([]Member, []string, func(*pebble.Batch) error) error { return errors.ErrUnsupported }

// Open opens the data directory and calls machine.Restore.
func Open(Config, StateMachine) (*Node, error) { return nil, errors.ErrUnsupported }

// ServerOptions returns the options that the server passed to Register needs.
func ServerOptions() []grpc.ServerOption { return nil }

// Register adds the peer service to server, which must authenticate its clients.
// Stop the server with Stop, not GracefulStop, after Run has returned.
func (n *Node) Register(grpc.ServiceRegistrar) {}

// Run takes part in the group until ctx ends, then transfers leadership and returns
// nil. It returns an error if the disk or the state machine fails.
func (n *Node) Run(context.Context) error { return errors.ErrUnsupported }

// Close closes the databases. Call it after Run has returned and all reads have ended.
func (n *Node) Close() error { return nil }

// Propose replicates command from any member, and returns this member's result of
// Apply once a majority has synced it. Concurrent calls are pipelined in no fixed order.
func (n *Node) Propose(context.Context, []byte) (any, error) { return nil, ErrNoQuorum }

// ReadBarrier returns once this member has published every command that was
// acknowledged before the call. Concurrent calls share one round trip.
func (n *Node) ReadBarrier(context.Context) error { return ErrNoQuorum }

// Leadership returns the current view and a channel that is closed when it changes.
func (n *Node) Leadership() (Leadership, <-chan struct{}) { return Leadership{}, nil }

// Status returns the member's state without contacting the others.
func (n *Node) Status() Status { return Status{} }
