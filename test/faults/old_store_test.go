package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// The earlier program copies the wallets, replays some changes, takes others as the live side, and is killed.
func TestStoresThatAnEarlierProgramWroteOpenWholeAndTakeTransfers(t *testing.T) {
	t.Parallel()
	for _, binary := range clitest.EarlierPrograms(t) {
		t.Run(filepath.Base(binary), func(t *testing.T) {
			s := newOldApplication(t, binary)
			s.createTable("wallets")
			want := map[int]int64{}
			var puts, gets []client.Op
			for id := range wallets {
				want[id] = int64(1000 + id)
				puts, gets = append(puts, client.Put("wallets", client.Values{"balance": want[id]}, id)), append(gets, client.Get("wallets", id))
			}
			do := func(ops ...client.Op) {
				t.Helper()
				_, err := s.app.Do(t.Context(), ops...)
				s.ok(err)
			}
			change := func(first int) {
				for id := first; id < wallets; id += 50 {
					do(client.Add("wallets", client.Values{"balance": 5}, id))
					do(client.Delete("wallets", id+1))
					want[id] += 5
					delete(want, id+1)
				}
			}
			check := func(side string) {
				t.Helper()
				var all client.Result
				clitest.Eventually(t, "a read of all wallets", func() bool {
					var err error
					all, err = s.app.Do(t.Context(), gets...)
					return err == nil
				})
				for id, row := range all.Rows {
					if balance, exists := want[id]; all.Side != side || row.Exists() != exists || exists && row.Int("balance") != balance {
						t.Fatalf("wallet %d on the %s is %v, and should hold %d on the %s", id, all.Side, row, balance, side)
					}
				}
			}
			do(puts...)
			s.migrate()
			change(0)
			s.Must("cutover")
			change(10)

			s.upgrade()
			check("target")
			for id := 0; id < wallets; id += 50 { // Each pair has a wallet that was replayed or written, and one that was only copied.
				for _, from := range []int{id, id + 10} {
					do(client.Add("wallets", client.Values{"balance": -3}, from), client.Add("wallets", client.Values{"balance": 3}, from+20))
					want[from], want[from+20] = want[from]-3, want[from+20]+3
				}
			}
			check("target")
			s.Ready()
			s.Must("verify", "--full")
			s.Must("rollback")
			check("source")
		})
	}
}

// It would pass over the entries of the log that it does not understand, and so lose their writes.
func TestLastReleaseRefusesAStoreThatThisProgramHasWritten(t *testing.T) {
	earlier := clitest.Release(t, "v0.3.0")
	s := newOldApplication(t, earlier)
	s.migrate()
	s.Must("cutover")
	s.upgrade()
	s.servesAgain(s.balance)

	s.RunAs(earlier)
	for _, n := range slices.Concat(s.Role(node.Target), s.Role(node.SourcePrimary)) {
		_ = n.Start() // fails only if the node has ended already
		clitest.Eventually(t, n.Name+" to refuse its files", func() bool {
			log, err := os.ReadFile(n.LogFile())
			return err == nil && strings.Contains(string(log), "has format version 3")
		})
	}
	s.upgrade()
	s.servesAgain(s.balance)
}
