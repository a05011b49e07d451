package server

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/setup/pki"
)

// groupsHeader is where oauth2-proxy states a user's groups, separated by commas.
const groupsHeader = "X-Forwarded-Groups"

// maxUserBytes limits a name that the audit log stores.
const maxUserBytes = 320

// diagnosticPaths report the lack of a quorum, so after diagnosticBarrierTimeout they accept the tokens of the member's own catalog.
var diagnosticPaths = []string{api.BasePath + "/status", api.BasePath + "/events", "/metrics"}

const diagnosticBarrierTimeout = 500 * time.Millisecond

// Proxy describes an authenticating proxy. It sends HTTP basic credentials: its user's name, and a secret as the password.
type Proxy struct {
	// Secrets has one in each line. If it is empty, the server trusts no proxy.
	Secrets string
	// AdminGroups and ReadGroups give their members that role. The group "*" has every user.
	AdminGroups, ReadGroups []string
}

// identity is who has sent a request. The zero value is a caller without credentials.
type identity struct {
	// name is the actor of the audit log.
	name string
	role role
	// customer is that of a token for one customer, which has rolePublic.
	customer string
	// tokenHash is that of a named token with roleAdmin.
	tokenHash []byte
}

// authenticate returns the identity that the credentials of r prove, or the reason for which they prove none.
func (g *guard) authenticate(r *http.Request, required role) (identity, error) {
	if user, secret, isBasic := r.BasicAuth(); isBasic && len(g.proxySecrets) > 0 {
		return g.authenticateProxyUser(r, user, secret)
	}
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	switch {
	case !strings.EqualFold(scheme, "Bearer"):
		return identity{}, nil
	case g.adminTokens.Contains(token):
		return identity{name: "shared admin token", role: roleAdmin}, nil
	case g.readTokens.Contains(token):
		return identity{name: "shared read token", role: roleRead}, nil
	}
	named, exists, err := g.findNamedToken(r, token)
	switch {
	case err != nil && (!exists || named.Customer != "" || named.State != api.TokenUsable):
		return identity{}, hideDetail(err)
	case err != nil:
		return identity{}, err
	case !exists:
		return identity{}, errortype.NewProblem(http.StatusUnauthorized, "the token is not this cluster's %s token, nor a named one", required)
	case named.State != api.TokenUsable:
		return identity{}, errortype.NewProblem(http.StatusUnauthorized, "token %q is %s", named.Name, named.State)
	case named.Customer != "":
		return identity{name: "token " + named.Name, customer: named.Customer}, nil
	case named.Role == api.RoleAdmin:
		return identity{name: "token " + named.Name, role: roleAdmin, tokenHash: pki.HashToken(token)}, nil
	default:
		return identity{name: "token " + named.Name, role: roleRead}, nil
	}
}

// findNamedToken fails unless this member has every revocation that its shard has, or r is for one of diagnosticPaths.
// A member without a quorum can still forward a change to the first shard, and can regain the quorum during a query.
func (g *guard) findNamedToken(r *http.Request, secret string) (_ api.Token, exists bool, _ error) {
	if g.access == nil {
		return api.Token{}, false, nil
	}
	if !slices.Contains(diagnosticPaths, r.URL.Path) {
		return g.access.FindToken(r.Context(), pki.HashToken(secret))
	}
	ctx, cancel := context.WithTimeout(r.Context(), diagnosticBarrierTimeout)
	defer cancel()
	token, exists, _ := g.access.FindToken(ctx, pki.HashToken(secret))
	return token, exists, nil
}

func (g *guard) authenticateProxyUser(r *http.Request, user, secret string) (identity, error) {
	if !g.proxySecrets.Contains(secret) {
		return identity{}, errortype.NewProblem(http.StatusUnauthorized, "the basic password is not the secret of authenticating_proxy.secret_file")
	}
	if user == "" || len(user) > maxUserBytes {
		return identity{}, errortype.NewProblem(http.StatusUnauthorized, "the proxy's user name has %d bytes, expected 1 to %d", len(user), maxUserBytes)
	}
	// The proxy authenticates by a cookie, which a browser also sends for another site's form.
	if err := g.crossOrigin.Check(r); err != nil {
		return identity{}, errortype.NewProblem(http.StatusForbidden, "%v", err)
	}
	groups := strings.Split(strings.Join(r.Header.Values(groupsHeader), ","), ",")
	hasUser := func(group string) bool {
		return group == "*" || slices.ContainsFunc(groups, func(stated string) bool { return strings.TrimSpace(stated) == group })
	}
	name := "user " + strings.ToValidUTF8(user, "\uFFFD")
	switch {
	case slices.ContainsFunc(g.proxy.AdminGroups, hasUser):
		return identity{name: name, role: roleAdmin}, nil
	case slices.ContainsFunc(g.proxy.ReadGroups, hasUser):
		return identity{name: name, role: roleRead}, nil
	default:
		return identity{}, errortype.NewProblem(http.StatusForbidden, "%s is in none of the groups of authenticating_proxy", name)
	}
}
