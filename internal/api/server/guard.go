package server

import (
	"cmp"
	"net"
	"net/http"
	"strconv"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/panicguard"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/stats/pull"
)

// maxReadsPerSecond limits authorized reads, and further ones wait. Admin calls and probes are
// exempt, so that an overloaded cluster can still be repaired. See journal/api-limits.md.
const maxReadsPerSecond = 100_000

// role is what a request may do. Each role includes those before it.
type role int

const (
	rolePublic role = iota
	roleRead
	roleAdmin
)

func (r role) String() string { return [...]string{"public", "read", "admin"}[r] }

// guard authorizes requests and limits their rate.
type guard struct {
	readTokens, adminTokens pki.TokenSet
	// access is nil on a server without named tokens.
	access           api.Access
	proxy            Proxy
	proxySecrets     pki.TokenSet
	crossOrigin      http.CrossOriginProtection
	anonymousReads   bool
	readRate         *rate.Limiter
	lacksConnections func() bool
	panics           *panicguard.Guard
}

func newGuard(options Options) *guard {
	return &guard{
		readTokens:       pki.NewTokenSet(options.ReadToken),
		adminTokens:      pki.NewTokenSet(options.AdminToken),
		access:           options.Access,
		proxy:            options.Proxy,
		proxySecrets:     pki.NewTokenSet(options.Proxy.Secrets),
		anonymousReads:   options.AnonymousReads,
		readRate:         rate.NewLimiter(maxReadsPerSecond, maxOpenReadCount),
		lacksConnections: options.LacksConnections,
		panics:           panicguard.New("api", options.Logger, cmp.Or(options.Registry, prometheus.NewRegistry())),
	}
}

// admit calls serve unless r is a read beyond the limits of queue. It returns a panic of serve as an error.
func (g *guard) admit(r *http.Request, required role, queue *readQueue, serve func(*http.Request) error) (err error) {
	defer g.panics.Recover(&err)
	if required != roleRead {
		return serve(r)
	}
	if g.lacksConnections != nil && g.lacksConnections() {
		return errortype.NewProblem(http.StatusTooManyRequests, "this coordinator serves as many requests as its limit on open files permits")
	}
	return queue.admit(r, func(r *http.Request) error {
		if err := g.readRate.Wait(r.Context()); err != nil {
			return err
		}
		return serve(r)
	})
}

// describeCaller tells clients apart by their host and their credentials.
func describeCaller(r *http.Request, caller identity) pull.Caller {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return pull.Caller{Name: host + " " + strconv.FormatUint(xxhash.Sum64String(r.Header.Get("Authorization"))>>32, 16), IsPrivileged: caller.role == roleAdmin}
}

// authorize returns who has sent r, or an error unless that caller has the required role.
func (g *guard) authorize(r *http.Request, required role) (identity, error) {
	if required == rolePublic {
		return identity{}, nil
	}
	caller, err := g.authenticate(r, required)
	// Checking Host stops a web site from reading the API through DNS rebinding. A proxy's refused user is not anonymous.
	_, _, isFromProxy := r.BasicAuth()
	// Nor is a refused token: a portal whose token for one customer has ended would get every customer's counts.
	hasRefusedToken := err != nil && g.access != nil
	isAnonymousRead := required == roleRead && g.anonymousReads && api.IsLoopbackHost(r.RemoteAddr) && api.IsLoopbackHost(r.Host) &&
		(!isFromProxy || len(g.proxySecrets) == 0) && !hasRefusedToken
	switch {
	case caller.customer != "":
		return caller, newCustomerRefusal("this endpoint, but only count, top, series, percentile and export")
	case caller.role >= required || isAnonymousRead:
		return caller, nil
	case err != nil:
		return caller, err
	case caller.role == roleRead:
		return caller, errortype.NewProblem(http.StatusForbidden, "this call needs the admin token or role, and the %s has the role read", caller.name)
	default:
		return caller, errortype.NewProblem(http.StatusUnauthorized, "this call needs the %s token, in the header Authorization: Bearer TOKEN", required)
	}
}

func (g *guard) mayRead(r *http.Request) bool {
	_, err := g.authorize(r, roleRead)
	return err == nil
}
