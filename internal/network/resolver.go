package network

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// lookupTimeout allows for several search domains, each of which costs 5 s for each silent name server.
	lookupTimeout = 2 * time.Minute
	// refreshTimeout is how long a caller waits for a lookup if the host has addresses from an earlier one.
	refreshTimeout = 250 * time.Millisecond
)

// resolver looks a host up for each call, and returns its last addresses while name servers are slow or fail.
type resolver struct {
	lookUp  func(ctx context.Context, host string) ([]net.IPAddr, error)
	lookups singleflight.Group

	mutex         sync.Mutex
	lastAddresses map[string][]net.IPAddr
}

func newResolver(lookUp func(context.Context, string) ([]net.IPAddr, error)) *resolver {
	return &resolver{lookUp: lookUp, lastAddresses: map[string][]net.IPAddr{}}
}

// resolveHost returns at least one address, or an error. The end of ctx does not cancel the lookup.
func (r *resolver) resolveHost(ctx context.Context, host string) ([]net.IPAddr, error) {
	var refreshExpired <-chan time.Time
	if len(r.readAddresses(host)) > 0 {
		refreshExpired = time.After(refreshTimeout)
	}
	results := r.lookups.DoChan(host, func() (any, error) { return nil, r.refreshAddresses(host) })
	err := fmt.Errorf("lookup %s: the host has no address", host)
	select {
	case <-refreshExpired:
	case <-ctx.Done():
		return nil, fmt.Errorf("lookup %s: no name server has replied yet: %w", host, ctx.Err())
	case result := <-results:
		if result.Err != nil {
			err = result.Err
		}
	}
	if addresses := r.readAddresses(host); len(addresses) > 0 {
		return addresses, nil
	}
	return nil, err
}

func (r *resolver) readAddresses(host string) []net.IPAddr {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.lastAddresses[host]
}

// refreshAddresses forgets a host that no longer exists, since its addresses may be another's by now.
func (r *resolver) refreshAddresses(host string) error {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	addresses, err := r.lookUp(ctx, host)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		r.lastAddresses[host] = addresses
	} else if lookupErr, ok := errors.AsType[*net.DNSError](err); ok && lookupErr.IsNotFound {
		delete(r.lastAddresses, host)
	}
	return err
}
