package web_test

import (
	"context"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/rivermark/sketchmon/internal/api"
	apiserver "github.com/rivermark/sketchmon/internal/api/server"
)

// acmeAccess takes every named token for one of the customer acme.
type acmeAccess struct{ api.Access }

func (acmeAccess) FindToken(context.Context, []byte) (api.Token, bool, error) {
	return api.Token{Name: "portal", Role: api.RoleRead, Customer: "acme", State: api.TokenUsable}, true, nil
}

func TestCustomerTokenOpensThePageOfItsCustomer(t *testing.T) {
	p := openPage(t, apiserver.Options{ReadToken: "read", Access: acmeAccess{}}, "/")
	p.ExpectText("#error", "needs a token")
	p.Do(chromedp.SendKeys(chromedp.CSS("input[name=token]"), "portal\r"))
	p.ExpectText("h1", "acme")
	p.ExpectText(".u-legend", "Lower", "Upper", "bit/s")
	p.ExpectText("td", "192.0.3.0/24", "443")
	p.Expect(`!/2001:db8|fra|img src/.test(document.querySelector("main").innerText)`)
	p.SelectOption("measure", "packets")
	p.ExpectText("td", "packets/s")
}
