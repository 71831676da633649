package realdb

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
)

func TestGatewayStaysWithinItsMemory(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cli.StrainGateway("acct")
	m.cutover()
	m.cli.StrainGateway("acct")
}

// A refusal that waits for the queue comes after 4 s.
func TestGatewayRefusesAnOverloadAtOnce(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.flood()
	m.cutover()
	m.flood()
}

// flood offers far more deposits than a database takes.
func (m *migration) flood() {
	app, err := client.Dial(m.Context(), client.Config{Gateways: m.cli.Gateways})
	m.ok(err)
	defer app.Close()
	var mu sync.Mutex
	var answers sync.WaitGroup
	var refusals []time.Duration
	codes := map[string]int{}
	for i := range 200_000 {
		if i%1000 == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		sent := time.Now()
		answers.Add(1)
		app.Submit([]client.Op{client.Add("acct", client.Values{"bal": 1}, 1+i%1000)}, func(_ client.Result, err error) {
			defer answers.Done()
			mu.Lock()
			defer mu.Unlock()
			code := "done"
			if failure, ok := errors.AsType[*client.Error](err); ok {
				code = failure.Code
			}
			if codes[code]++; code == client.CodeOverloaded {
				refusals = append(refusals, time.Since(sent))
			}
		})
	}
	answers.Wait()
	if slices.Sort(refusals); len(refusals) == 0 || codes["done"] == 0 {
		m.Fatalf("the answers were %v", codes)
	}
	p95 := refusals[len(refusals)*95/100]
	if m.Logf("%v; refusals took %v at p95, and %v at most", codes, p95, refusals[len(refusals)-1]); p95 > time.Second {
		m.Error("refusals wait")
	}
}
