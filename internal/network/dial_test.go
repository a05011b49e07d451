package network

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// nameServer replies after delay, with ip or err.
type nameServer struct {
	delay time.Duration
	ip    string
	err   error
}

func (s *nameServer) lookUp(ctx context.Context, _ string) ([]net.IPAddr, error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(s.delay):
		return []net.IPAddr{{IP: net.ParseIP(s.ip)}}, s.err
	}
}

// resolveWithin returns "" on an error.
func resolveWithin(r *resolver, timeout time.Duration) string {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	addresses, err := r.resolveHost(ctx, "coordinator.test")
	if err != nil {
		return ""
	}
	return addresses[0].String()
}

func TestRetriesOutlastALookupThatIsSlowerThanEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newResolver((&nameServer{delay: 20 * time.Second, ip: "192.0.2.1"}).lookUp)
		for attempt := range 7 {
			if actual := resolveWithin(r, 3*time.Second); (actual == "192.0.2.1") != (attempt == 6) {
				t.Errorf("attempt %d has the address %q, expected one only after 20 s", attempt, actual)
			}
		}
	})
}

func TestLastAddressServesOnlyWhileNameServersAreSlowOrFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := new(nameServer)
		r := newResolver(server.lookUp)
		for index, step := range []struct {
			server   nameServer
			expected string
		}{
			{nameServer{ip: "192.0.2.1"}, "192.0.2.1"},
			{nameServer{ip: "192.0.2.2"}, "192.0.2.2"},
			{nameServer{ip: "192.0.2.3", delay: 5 * time.Second}, "192.0.2.2"},
			{nameServer{err: &net.DNSError{IsTimeout: true}}, "192.0.2.3"},
			{nameServer{err: &net.DNSError{IsNotFound: true}}, ""},
		} {
			*server = step.server
			if actual := resolveWithin(r, time.Second); actual != step.expected {
				t.Errorf("step %d has the address %q, expected %q", index, actual, step.expected)
			}
			time.Sleep(time.Minute)
			synctest.Wait()
		}
	})
}

func TestDialPassesSilentAndRefusingAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errRefused := errors.New("refused")
		dial := func(ctx context.Context, address net.IPAddr) (net.Conn, error) {
			switch address.Zone {
			case "silent":
				<-ctx.Done()
				return nil, ctx.Err()
			case "refusing":
				return nil, errRefused
			}
			connection, _ := net.Pipe()
			return connection, nil
		}
		start := time.Now()
		_, err := dialAny(t.Context(), []net.IPAddr{{Zone: "silent"}, {Zone: "refusing"}, {Zone: "silent"}, {}}, dial)
		if err != nil || time.Since(start) != 2*fallbackDelay {
			t.Errorf("dialAny returns %v after %s, expected a connection after %s", err, time.Since(start), 2*fallbackDelay)
		}
		if _, err := dialAny(t.Context(), []net.IPAddr{{Zone: "refusing"}, {Zone: "refusing"}}, dial); !errors.Is(err, errRefused) {
			t.Errorf("dialAny returns %v, expected %v", err, errRefused)
		}
	})
}
