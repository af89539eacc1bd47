//go:build browser

package dashboard

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/cascade-kv/cascade/internal/shard"
)

// tab is a page in a headless Chromium, which is looked for on PATH.
type tab struct {
	*testing.T
	ctx context.Context

	mu      sync.Mutex
	console []string
}

func open(t *testing.T, url string) *tab {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	b := &tab{T: t, ctx: ctx}
	messages := chromedp.Console(ctx)
	go func() {
		for message, err := range messages {
			if err != nil {
				return
			}
			b.mu.Lock()
			b.console = append(b.console, message.String())
			b.mu.Unlock()
		}
	}()
	b.do(chromedp.EmulateViewport(1440, 900), chromedp.Navigate(url))
	return b
}

func (b *tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.Fatal(err)
	}
}

// expect waits until a JavaScript expression is true.
func (b *tab) expect(condition string) {
	b.Helper()
	if _, err := chromedp.Run(b.ctx, chromedp.Poll[bool](condition, chromedp.WithPollingTimeout(patience))); err != nil {
		text, _ := chromedp.Run(b.ctx, chromedp.Text(chromedp.CSS("body")))
		b.Fatalf("%s: %v\nThe page says:\n%s", condition, err, text)
	}
}

func (b *tab) shows(selector, text string) {
	b.Helper()
	b.expect(fmt.Sprintf("document.querySelector(%q).textContent.includes(%q)", selector, text))
}

// photograph saves the page in $CASCADE_SCREENSHOTS, if that is set.
func (b *tab) photograph(name string) {
	if dir := os.Getenv("CASCADE_SCREENSHOTS"); dir != "" {
		png, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		if err != nil || os.WriteFile(filepath.Join(dir, name+".png"), png, 0o644) != nil {
			b.Fatalf("cannot save %s: %v", name, err)
		}
	}
}

func TestBrowser(t *testing.T) {
	const shards = 4096
	f := startFake(t, 3000, shards)
	_, server := f.dashboard(t)
	b := open(t, server.URL)
	b.shows("#health", "Healthy")
	b.shows("#summary", "3,000 of 3,000 nodes up")
	b.shows("#tree", "40 ms")
	b.expect(fmt.Sprintf("document.querySelectorAll('#tree g').length === %d", len(f.layout.Holders(0))))
	b.expect("document.querySelectorAll('*').length < 1500")

	b.shows("#hot-keys", markup)
	b.shows("#events", markup)
	b.shows("#regions", "<i>r0")
	b.shows("#tree", "<b>0")
	b.expect("!document.querySelector('main img, td b, td i:not(.dot), svg b, svg i')")
	b.photograph("large")

	b.expect("(document.querySelector('#hot-shards button').click(), true)")
	b.shows("#tree-title", "Shard "+strconv.Itoa(hotShard))
	b.do(chromedp.SendKeys(chromedp.CSS("#key"), "{a&b}:c\r"))
	b.shows("#tree-title", fmt.Sprint("Shard ", shard.Of([]byte("{a&b}:c"), shards)))
	b.expect("document.querySelector('#key').value === '{a&b}:c'")
	b.do(chromedp.SendKeys(chromedp.CSS("#show"), "p"))
	b.shows("#tree .figure", "1,000,300")
	b.do(chromedp.Click(chromedp.CSS("#heat")))
	b.expect("Math.abs(document.querySelector('#shard').value - 2048) < 300")
	b.expect("document.querySelector('#key').value === ''")

	b.do(chromedp.Navigate(server.URL + "/?again#shard=1"))
	f.meshes[f.layout.Homes[1].Members[0]].Close()
	b.shows("#health", "Outage")
	b.shows("#problems", "no writes are taken")
	b.shows("#tree .silent", "no answer")
	b.photograph("outage")

	b.mu.Lock()
	if len(b.console) > 0 {
		t.Errorf("the console has %q", b.console)
	}
	b.mu.Unlock()
	server.Close()
	b.shows("#health", "No data")
	b.shows("#summary", "This node does not answer")
}

func TestBrowserShowsHomes(t *testing.T) {
	f := startFake(t, 12, 16, "<i>r0", "<i>r1")
	f.layout.RegionHomes[1].Region = "<i>r4" // No primary follows.
	_, server := f.dashboard(t)
	b := open(t, server.URL)
	b.shows("#home-remarks", "Away from the home <i>r1, and so slower to write from <i>r4: shards 2, 3.")
	b.expect("!document.querySelector('#homes').hidden && document.querySelectorAll('#homes tbody tr').length === 2 && !document.querySelector('#homes i')")
	b.photograph("homes")
}

func TestBrowserLooksAKeyUpOnceItsNodeIsBack(t *testing.T) {
	const key, shards = "{a&b}:c", 16
	board, _ := startFake(t, 12, shards).dashboard(t)
	var down atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if down.Load() {
			http.Error(w, "down", http.StatusServiceUnavailable)
			return
		}
		board.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	id := shard.Of([]byte(key), shards)
	b := open(t, fmt.Sprint(server.URL, "/#shard=", (id+1)%shards))
	b.shows("#health", "Healthy")
	down.Store(true)
	b.do(chromedp.SendKeys(chromedp.CSS("#key"), key+"\r"))
	b.shows("#tree-note", "not the shard of this key")
	down.Store(false)
	b.expect(fmt.Sprintf("document.querySelector('#tree-title').textContent === 'Shard %d'", id))
}

func TestBrowserKeepsItsPlaceAndKnowsItsAge(t *testing.T) {
	board, _ := startFake(t, 12, 16).dashboard(t)
	var frozen sync.RWMutex
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		frozen.RLock()
		defer frozen.RUnlock()
		board.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	b := open(t, server.URL)
	b.shows("#events", " Jan ")
	b.expect(`(window.button = document.querySelector('#hot-shards button'), button.focus(),
		getSelection().selectAllChildren(document.querySelector('#regions td span')), window.shownAt = updated.textContent, true)`)
	b.expect("updated.textContent !== shownAt")
	b.expect("document.activeElement === button && String(getSelection()) === '<i>r0'")

	const lines = "[...document.querySelectorAll('#tree .standby')].filter((l) => getComputedStyle(l).visibility === 'visible').length"
	b.shows("#tree", "standby")
	b.expect(lines + " === 0")
	b.do(chromedp.Click(chromedp.CSS("#tree g:has(.standby) circle")))
	b.expect(lines + " === 1")
	b.photograph("standby")

	frozen.Lock()
	thaw := sync.OnceFunc(frozen.Unlock)
	defer thaw()
	b.shows("#summary", "Waiting for this node") // A request that has timed out says something else.
	b.shows("#health", "No data")
	thaw()
	b.shows("#health", "Healthy")
}

func TestBrowserShowsNoTreeForAShardThatDoesNotExist(t *testing.T) {
	_, server := startFake(t, 12, 16).dashboard(t)
	b := open(t, server.URL)
	b.shows("#tree", "primary")
	b.expect("(location.hash = 'shard=99', true)")
	b.expect("document.querySelector('#tree-title').textContent === 'Shard 99' && !document.querySelector('#tree g')")
}

// openEdited shows a cluster whose overviews the test can change.
func openEdited(t *testing.T) (*tab, *atomic.Pointer[func(*Overview)]) {
	board, _ := startFake(t, 12, 16).dashboard(t)
	edit := new(atomic.Pointer[func(*Overview)])
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var o Overview
		if change, answer := edit.Load(), httptest.NewRecorder(); change != nil && r.URL.Path == "/api/overview" {
			r.Header.Del("Accept-Encoding")
			if board.ServeHTTP(answer, r); json.Unmarshal(answer.Body.Bytes(), &o) == nil {
				(*change)(&o)
				_ = json.NewEncoder(w).Encode(o)
				return
			}
		}
		board.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return open(t, server.URL), edit
}

func TestBrowserLeavesAGapWhereNothingWasMeasured(t *testing.T) {
	const lines = "document.querySelectorAll('.tile:nth-child(5) polyline').length"
	b, edit := openEdited(t)
	b.expect(lines + " >= 1")
	edit.Store(new(func(o *Overview) { o.Total.Lag = nil }))
	b.shows(".tile:nth-child(5) b", "–")
	edit.Store(nil)
	b.expect(lines + " >= 2")
}

func TestBrowserKeepsTheShardOfALinkThatHasTheFocus(t *testing.T) {
	b, edit := openEdited(t)
	b.expect("!!(window.button = document.querySelector('#hot-shards button')) && (button.focus(), window.was = button.dataset.shard, true)")
	edit.Store(new(func(o *Overview) {
		o.Cluster = "edited"
		for i := range o.HotShards {
			o.HotShards[i].Shard += 100
		}
	}))
	b.shows("#updated", "edited")
	b.expect("document.activeElement.dataset.shard === was")
	b.expect("(button.blur(), button.dataset.shard !== was)")
}

func TestBrowserGraphsFailedWritesOverTime(t *testing.T) {
	const lines = "document.querySelectorAll('.tile:nth-child(7) polyline').length"
	b, edit := openEdited(t)
	edit.Store(new(func(o *Overview) { o.Total.Failed, o.Total.Shed = 321, 45 }))
	b.expect("[...document.querySelectorAll('.tile.troubled b')].map((b) => b.textContent).join() === '321,45'")
	b.expect(lines + ` == 1 && /^(\d\d:\d\d:\d\d){2}$/.test(document.querySelector('.tile .axis').textContent)`)
	b.expect("((now) => (performance.now = () => now() + 10_000, true))(performance.now.bind(performance))") // As after a time without answers.
	b.expect(lines + " >= 2")
}

func TestBrowserGraphsRefusedReads(t *testing.T) {
	b, edit := openEdited(t)
	edit.Store(new(func(o *Overview) { o.Total.Refused = 678 }))
	b.expect("document.querySelector('.tile.troubled')?.textContent.startsWith('Refused reads/s678') === true")
}
