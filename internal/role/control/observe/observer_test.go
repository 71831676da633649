package observe

import (
	"encoding/json"
	"flag"
	"fmt"
	"html"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/browsertest"
)

var screenshots = flag.String("screenshots", "", "a folder for pictures of the page")

// markup is a name that would change the page if it were taken for HTML.
const markup = `"><b id=injected>x</b><script>document.title='ran'</script>` + "`tidemark <i id=injected>`"

// largeStatus has 900 tables and 1,000 nodes, and markup wherever users' text goes.
func largeStatus() api.Status {
	key, _ := json.Marshal([]string{markup})
	status := api.Status{
		Name: markup, Phase: api.Halted, Live: side.Source, Started: time.Now(), Drift: 1_000_000, LagSeconds: 42,
		Blockers: slices.Repeat([]string{markup}, 900), Errors: []string{markup},
		HotKeys: []api.HotKey{{Table: markup, Key: key, WritesPerSecond: 9000}}, History: []api.Event{{By: markup, Text: markup}},
		DriftSample: []api.DriftedKey{{Mismatch: api.Mismatch{Table: markup, Key: key, Kind: plan.Missing, Detail: markup}, WayOn: markup}},
		Scrub:       []api.Scrub{{Side: side.Source, Method: api.Checksums}}, Damage: []plan.Finding{{Table: markup, Keys: []string{markup}, Open: true}},
	}
	for i := range 899 {
		status.Tables = append(status.Tables, api.TableStatus{Name: fmt.Sprint("table_", i), Copy: api.Progress{
			Tally: plan.Tally{Rows: int64(i) * 3e6, Bytes: int64(i) * 5e10}, Fraction: float64(i%5) / 4,
		}})
	}
	status.Tables = append(status.Tables, api.TableStatus{Name: markup + "\xff", Halt: "the halted one"})
	for i := range 999 {
		status.Nodes = append(status.Nodes, api.Node{Name: fmt.Sprint("worker-", i), Role: "worker"})
	}
	status.Nodes = append(status.Nodes, api.Node{Name: markup, Role: "worker", SilentSeconds: 30})
	return status
}

// observing returns an observer whose latest sample is this old.
func observing(status api.Status, age time.Duration) *Observer {
	o := New("control-0")
	for i := 2 * maxSamples; i >= 0; i-- {
		status.Copy.Bytes += 5e9
		o.record(time.Now().Add(-age-time.Duration(i)*sampleInterval), status)
	}
	return o
}

func get(o *Observer, path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	o.Handler().ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	return response
}

// fresh keeps the view current, however long a loaded machine takes.
func fresh(status api.Status) *Observer {
	o := observing(status, 0)
	view := *o.view.Load()
	view.At = view.At.Add(time.Hour)
	o.view.Store(&view)
	return o
}

func TestLargeClusterInABrowser(t *testing.T) {
	browser := browsertest.New(t)
	server := httptest.NewServer(fresh(largeStatus()).Handler())
	defer server.Close()
	for name, c := range map[string]struct {
		path, want string
		rows       int
	}{
		"overview": {"/?still", "and 889 more", 13},
		"tables":   {"/tables", "table_898", 901},
		"nodes":    {"/nodes", "worker-998", 1001},
	} {
		var flags []string
		if *screenshots != "" {
			flags = []string{"--window-size=1360,1700", "--screenshot=" + filepath.Join(*screenshots, name+".png")}
		}
		document := browser.Load(server.URL+c.path, flags...)
		if rows := strings.Count(document, "</tr>"); rows != c.rows || !strings.Contains(document, c.want) {
			t.Errorf("%s has %d rows, want %d and %q", name, rows, c.rows, c.want)
		}
		if strings.Contains(document, `id="injected"`) || !strings.Contains(html.UnescapeString(document), "<b id=injected>x</b>") {
			t.Errorf("%s did not keep a name as text", name)
		}
	}
}

func TestOverviewPutsTroubleFirstAndLoadsNothingElse(t *testing.T) {
	response := get(fresh(largeStatus()), "/")
	page := response.Body.String()
	if halted := strings.Index(page, "the halted one"); halted < 0 || halted > strings.Index(page, "table_898") || !strings.Contains(page, "silent for 30.0 s") {
		t.Error("the halted table or the silent node is not in sight")
	}
	if regexp.MustCompile(`<script|https?:|NaN|Inf`).MatchString(page) || !strings.HasPrefix(response.Header().Get("Content-Security-Policy"), "default-src 'none'") {
		t.Errorf("the page has a script, an outside address, a broken plot or no policy:\n%s", page)
	}
}

func TestStaleViewDoesNotPassForCurrent(t *testing.T) {
	ready := api.Status{Phase: api.Replicating, Live: side.Source, Ready: true}
	for name, c := range map[string]struct {
		*Observer
		stale bool
	}{"never heard": {New("n"), true}, "old": {observing(ready, time.Minute), true}, "current": {fresh(ready), false}} {
		if warned := strings.Contains(get(c.Observer, "/").Body.String(), "no answer from a leader"); warned != c.stale {
			t.Errorf("%s: the page's warning is %v", name, warned)
		}
		if shown := strings.Contains(get(c.Observer, "/metrics").Body.String(), "tidemark_ready 1"); shown == c.stale {
			t.Errorf("%s: tidemark_ready shown is %v", name, shown)
		}
		if code := get(c.Observer, "/readyz").Code; (code != http.StatusOK) != c.stale {
			t.Errorf("%s: /readyz gives %d", name, code)
		}
	}
}

func TestSamplesAreBoundedAndNeverNegative(t *testing.T) {
	o := observing(api.Status{}, 0)
	o.record(o.view.Load().At.Add(time.Second), api.Status{})
	samples := o.view.Load().Samples
	if n := len(samples); n != maxSamples || samples[n-1].CopyBytesPerSecond != 0 || samples[0].CopyBytesPerSecond <= 0 {
		t.Errorf("%d samples, from %+v to %+v", n, samples[0], samples[n-1])
	}
}

func TestDocsAndAlertsNameTheRealMetrics(t *testing.T) {
	namesIn := func(text string) []string {
		return slices.Compact(slices.Sorted(slices.Values(regexp.MustCompile(`tidemark_[a-z0-9_]+`).FindAllString(text, -1))))
	}
	read := func(name string) []string {
		text, err := os.ReadFile("../../../../docs/" + name)
		if err != nil {
			t.Fatal(err)
		}
		return namesIn(string(text))
	}
	served := namesIn(get(fresh(largeStatus()), "/metrics").Body.String())
	if documented := read("monitoring.md"); !slices.Equal(documented, served) {
		t.Errorf("documented: %v\nserved: %v", documented, served)
	}
	for _, name := range read("alerts.yaml") {
		if !slices.Contains(served, name) {
			t.Errorf("an alert uses %s, which is not served", name)
		}
	}
}

func TestThePageShowsMismatchedKeysWithTheirWayOn(t *testing.T) {
	page := get(fresh(api.Status{Phase: api.Replicating, Live: side.Target, Drift: 1, DriftSample: []api.DriftedKey{{
		Mismatch: api.Mismatch{Table: "acct", Key: []byte("[17]"), Kind: plan.Different, Detail: "it breaks a check"}, WayOn: "correct it on the target",
	}}}), "/").Body.String()
	if !regexp.MustCompile(`(?s)acct.*\[17].*different on the source.*it breaks a check.*correct it on the target`).MatchString(page) {
		t.Errorf("the page is:\n%s", page)
	}
}

func TestALatencyThatWasNotMeasuredIsNotShownAsZero(t *testing.T) {
	production := api.Production{Reads: api.Load{PerSecond: 100, P99Seconds: 0.004}, Writes: api.Load{PerSecond: 1}}
	o := fresh(api.Status{Phase: api.Replicating, Live: side.Source, Production: production})
	plots := o.view.Load().Plots()
	reads, writes := plots[len(plots)-1].Lines[0], plots[len(plots)-1].Lines[1]
	if reads.Path == "" || writes.Path != "" || writes.Latest != "not measured" {
		t.Errorf("the lines end at %q and %q, and that of writes is %q", reads.Latest, writes.Latest, writes.Path)
	}
	if page := get(o, "/").Body.String(); !strings.Contains(page, "1/s, p99 not measured yet") || strings.Contains(page, "NaN") {
		t.Errorf("the page is:\n%s", page)
	}
}
