package web_test

import (
	"context"
	"sync"
	"sync/atomic"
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

// revocableAccess is acmeAccess until isRevoked is set. It does not answer while paused is locked.
type revocableAccess struct {
	acmeAccess
	paused    sync.Mutex
	isRevoked atomic.Bool
}

func (a *revocableAccess) FindToken(ctx context.Context, hash []byte) (api.Token, bool, error) {
	a.paused.Lock()
	defer a.paused.Unlock()
	token, _, err := a.acmeAccess.FindToken(ctx, hash)
	return token, !a.isRevoked.Load(), err
}

func TestCustomerPageMarksOldFiguresWhileTheCoordinatorIsPaused(t *testing.T) {
	access := new(revocableAccess)
	p := openPage(t, apiserver.Options{ReadToken: "read", Access: access}, "/customer.html#token=portal")
	p.ExpectText("td", "bit/s")
	p.ExpectText("#clock", "Now: 5")
	func() {
		access.paused.Lock()
		defer access.paused.Unlock()
		p.ExpectText("#error .banner.bad", "out of date")
		p.Expect(`document.querySelector("#content.stale")`)
		p.SelectOption("measure", "packets")
		p.Expect(`!document.querySelector("#content td")`)
	}()
	p.ExpectText("td", "packets/s")
	p.Expect(`!document.querySelector(".stale, .banner.bad")`)
}

func TestCustomerPageKeepsItsSelectionAndEndsWithItsToken(t *testing.T) {
	access := new(revocableAccess)
	p := openPage(t, apiserver.Options{ReadToken: "read", Access: access}, "/customer.html#token=portal")
	p.SelectOption("measure", "packets")
	p.Do(chromedp.Reload())
	p.ExpectText("td", "packets/s")
	p.ExpectText(".u-legend", "00:00:55")
	p.DragOverChart(0.5, 0.5)
	p.Expect(`!location.search.includes("epoch")`)
	access.isRevoked.Store(true)
	p.ExpectText("#error", "token was refused")
	p.Expect(`!document.querySelector("#content > *")`)
}
