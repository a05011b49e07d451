// Package webtest drives the page in a real Chromium.
package webtest

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// Tab is a window of its own in a browser that the running tests share.
type Tab struct {
	t   *testing.T
	ctx context.Context
}

// browser runs while a tab is open.
var browser struct {
	sync.Mutex
	ctx      context.Context
	stop     func()
	tabCount int
}

// acquireBrowser returns the browser's context, which is valid until the test ends.
func acquireBrowser(t *testing.T) context.Context {
	flags := []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(testkit.FindProgram(t, "chromium", "chromium-browser", "google-chrome")),
		chromedp.Headless, chromedp.DisableGPU, chromedp.NoFirstRun, chromedp.WSURLReadTimeout(time.Minute),
	}
	for _, name := range []string{"disable-quic", "disable-background-networking", "disable-component-update", "disable-sync"} {
		flags = append(flags, chromedp.Flag(name, true))
	}
	if os.Geteuid() == 0 {
		flags = append(flags, chromedp.NoSandbox)
	}
	browser.Lock()
	defer browser.Unlock()
	t.Cleanup(func() {
		browser.Lock()
		defer browser.Unlock()
		if browser.tabCount--; browser.tabCount == 0 {
			browser.stop()
		}
	})
	if browser.tabCount++; browser.tabCount == 1 {
		ctx, cancel := chromedp.NewExecAllocator(context.Background(), flags...)
		ctx, _ = chromedp.NewContext(ctx)
		browser.ctx = ctx
		browser.stop = func() {
			_ = chromedp.Cancel(ctx)
			cancel()
		}
		testkit.RequireNoError(t, chromedp.Do(ctx, chromedp.Navigate("about:blank")))
	}
	return browser.ctx
}

// openTabs has an element for each open tab. All windows share the browser's main thread and its
// software compositor, so on a loaded machine dozens of them delay each key event by seconds.
var openTabs = make(chan struct{}, 4)

// OpenTab opens a tab until the test ends, so a test calls it once. The test fails if a page throws, violates its content security policy or lacks an asset.
func OpenTab(t *testing.T) *Tab {
	openTabs <- struct{}{}
	t.Cleanup(func() { <-openTabs })
	ctx, cancelTimeout := context.WithTimeout(acquireBrowser(t), 5*time.Minute)
	tab := &Tab{t: t}
	tab.ctx, _ = chromedp.NewContext(ctx)
	// Otherwise only one window has the focus.
	tab.Do(chromedp.EmulateViewport(1400, 900), NewCommand(emulation.SetFocusEmulationEnabled, emulation.SetFocusEmulationEnabledParams{Enabled: true}))
	tab.Do(chromedp.Navigate("about:blank"))
	messages := chromedp.Console(tab.ctx)
	isDone := make(chan struct{})
	go func() {
		defer close(isDone)
		for message, err := range messages {
			if err == nil && !strings.Contains(message.URL, api.BasePath) && (message.Type == "error" || message.Type == chromedp.ConsoleException) {
				t.Errorf("console: %s %s", message.URL, message.Text)
			}
		}
	}()
	t.Cleanup(func() {
		_ = chromedp.Cancel(tab.ctx)
		cancelTimeout()
		<-isDone
	})
	return tab
}

// NewCommand returns a step that sends a command of the DevTools protocol.
func NewCommand[Parameters any](command cdp.Command[Parameters, cdp.Empty], parameters Parameters) chromedp.Action[chromedp.Void] {
	return chromedp.Func(func(ctx context.Context, target *chromedp.Target) error {
		_, err := cdp.Call(ctx, target, command, parameters)
		return err
	})
}

// Evaluate returns the value of a JavaScript expression.
func Evaluate[Value any](p *Tab, expression string) Value {
	p.t.Helper()
	value, err := chromedp.Run(p.ctx, chromedp.Evaluate[Value](expression))
	testkit.RequireNoError(p.t, err)
	return value
}

// Do runs steps, and ends the test if one fails.
func (p *Tab) Do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	testkit.RequireNoError(p.t, chromedp.Do(p.ctx, steps...))
}

// Expect waits until a JavaScript expression is true.
func (p *Tab) Expect(expression string) {
	p.t.Helper()
	testkit.WaitUntil(p.t, func() error {
		if isTrue, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool]("Boolean("+expression+")")); err != nil || !isTrue {
			text, _ := chromedp.Run(p.ctx, chromedp.Evaluate[string](
				`location.search + " " + ["#clock", "#error", "#content"].map((id) => document.querySelector(id).innerText).join("\n").replaceAll("\n", " | ")`))
			return fmt.Errorf("%s is not true (error: %w) on the page:\n%s", expression, err, text)
		}
		return nil
	})
}

// FindElement returns a JavaScript expression for the first element that selector matches and that shows text.
func FindElement(selector, text string) string {
	return fmt.Sprintf("[...document.querySelectorAll(%q)].find((element) => element.innerText.includes(%s))", selector, strconv.Quote(text))
}

// ExpectText waits until some element that selector matches shows each of texts.
func (p *Tab) ExpectText(selector string, texts ...string) {
	p.t.Helper()
	for _, text := range texts {
		p.Expect(FindElement(selector, text))
	}
}

// ClickLink follows the first link that shows text, once the page has finished its last navigation.
func (p *Tab) ClickLink(text string) {
	p.t.Helper()
	p.Expect(`!document.querySelector("[aria-busy]") && ` + FindElement("a", text) +
		`?.dispatchEvent(new MouseEvent("click", {bubbles: true, cancelable: true})) === false`)
}

// SelectOption chooses value in the list with the given name.
func (p *Tab) SelectOption(name, value string) {
	p.t.Helper()
	p.Expect(fmt.Sprintf(`((select) => select && (select.value = %q, select.value === %[1]q) && select.dispatchEvent(new Event("change", {bubbles: true})))(document.querySelector("select[name=%s]"))`, value, name))
}

// Open navigates within the page to a query string, and waits until its view has loaded.
func (p *Tab) Open(search string) {
	p.t.Helper()
	p.Expect(`document.querySelector("#content > *, #error > *")`)
	p.Expect(fmt.Sprintf(`(history.pushState(null, "", %q), dispatchEvent(new PopStateEvent("popstate")))`, search))
	p.Expect(`!document.querySelector("[aria-busy]")`)
}

// PressChart presses the mouse at one share of the first chart's width, and moves it to another.
func (p *Tab) PressChart(from, to float64) {
	p.t.Helper()
	p.Expect(fmt.Sprintf(`((over) => {
		if (document.querySelector("[aria-busy]") || !(over?.clientWidth > 100)) return false;
		const box = over.getBoundingClientRect();
		const send = (type, share) => over.dispatchEvent(new MouseEvent(type, {bubbles: true, clientX: box.left + share * box.width, clientY: box.top + 50, movementX: 1}));
		window.releaseChart = () => [send("mouseup", %[2]g), send("click", %[2]g)];
		return [send("mouseenter", %[1]g), send("mousemove", %[1]g), send("mousedown", %[1]g), send("mousemove", %[2]g)];
	})(document.querySelector(".u-over"))`, from, to))
}

// ReleaseChart ends the drag that PressChart began.
func (p *Tab) ReleaseChart() {
	p.t.Helper()
	p.Expect(`releaseChart()`)
}

// DragOverChart is PressChart and ReleaseChart.
func (p *Tab) DragOverChart(from, to float64) {
	p.t.Helper()
	p.PressChart(from, to)
	p.ReleaseChart()
}
