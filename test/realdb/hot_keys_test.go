package realdb

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/client"
)

// The benchmark realdb times this, as its figure hot-keys.
func TestWritesOfHotKeysAbortFewTransactions(t *testing.T) {
	const hotKeys, payers, each = 10, 320, 20
	m := migrate(t, setup{up: []string{"--gateways=8"}, busy: true, schema: fmt.Sprintf(`
		CREATE TABLE acct (id bigint PRIMARY KEY, bal bigint);
		INSERT INTO acct SELECT g, 0 FROM generate_series(0, %d) g;`, hotKeys+payers*each)})
	m.cutover()
	var apps []*client.Client
	for _, url := range m.cli.Gateways {
		app, err := client.Dial(t.Context(), client.Config{Gateways: []string{url}})
		m.ok(err)
		defer app.Close()
		apps = append(apps, app)
	}
	m.cli.Must("pause") // so that only the gateways have transactions
	var balances sync.Map
	add := func(app *client.Client, key int64) {
		for {
			result, err := app.Do(t.Context(), client.Add("acct", client.Values{"bal": 1}, key))
			if failure, _ := errors.AsType[*client.Error](err); failure != nil && failure.Retryable && t.Context().Err() == nil {
				continue
			} else if err != nil {
				t.Error(err)
			} else if _, twice := balances.LoadOrStore([2]int64{key, result.Rows[0].Int("bal")}, true); twice {
				t.Errorf("two adds left %v", result.Rows[0].Map())
			}
			return
		}
	}
	for _, gateways := range []int{2, 8} {
		var paying sync.WaitGroup
		before := m.abortedTransactions()
		for payer := range payers {
			paying.Go(func() {
				for i := range each {
					key := hotKeys + payer*each + i
					if rand.N(10) < 3 {
						key = rand.N(hotKeys)
					}
					add(apps[payer%gateways], int64(key))
				}
			})
		}
		paying.Wait()
		aborted := m.abortedTransactions() - before
		if t.Logf("through %d gateways, MongoDB aborted %d transactions for %d adds", gateways, aborted, payers*each); aborted > payers*each/2 {
			t.Fatal("that is too many")
		}
	}
	// With no balance seen twice and none left out, each add was made once.
	balances.Range(func(at, _ any) bool {
		key, balance := at.([2]int64)[0], at.([2]int64)[1]
		if _, seen := balances.Load([2]int64{key, balance - 1}); !seen && balance > 1 {
			t.Errorf("no add left %d in account %d", balance-1, key)
		}
		return true
	})
}
