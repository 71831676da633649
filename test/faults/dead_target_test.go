package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

var deadTargets = flag.Int("dead-targets", 0, "kill each pair's target this often, with three replicas and failovers, and hold the rollbacks to their time limits")

const (
	// The long form demands that the source opens within rescueLimit, and strands nothing that was acknowledged strandedLimit before the first fault.
	rescueLimit   = 10 * time.Second
	strandedLimit = 3 * time.Second
)

// deaths has what dies in each round, in turn.
var deaths = []string{"the whole target", "one shard", "a shard and the workers"}

func TestRollbackWithoutTheDocumentStore(t *testing.T) {
	t.Parallel()
	newBuiltInBank(t).drill()
}

func TestRollbackWithoutMongoDB(t *testing.T) {
	t.Parallel()
	newDatabaseBank(t).drill()
}

func (b *bank) drill() {
	b.Must("cutover")
	stranded := 0
	for round := range max(*deadTargets, len(deaths)) {
		stranded += b.round(round)
	}
	if stranded == 0 {
		b.t.Error("no round has stranded a transfer")
	}
}

// round kills the live target under transfers, rolls back without it, takes it back and cuts over again.
func (b *bank) round(number int) (stranded int) {
	death, shard, restartControl := deaths[number%len(deaths)], number%2, number%4 == 0
	b.Ready()
	stop := b.pay()
	defer stop()
	b.awaitTransfers("target", 50)
	b.relay.cut.Store(true)
	firstFault := time.Now()
	if *deadTargets > 0 && number%5 >= 3 {
		b.target.failOver(1 - shard)
	}
	time.Sleep(rand.N(300 * time.Millisecond))
	var workers []*local.Node
	if death == deaths[2] || number == 0 {
		workers = b.Role(node.Worker)
	}
	if b.all(workers, (*local.Node).Kill); number == 0 { // These are sure to be stranded.
		b.awaitTransfers("target", 2*payers)
	}
	b.target.kill(shard, death == deaths[0])
	if b.all(workers, (*local.Node).Start); restartControl {
		b.all(b.Role(node.Control), (*local.Node).Kill, (*local.Node).Start)
	}
	if number == 0 {
		b.Refused("--without-target --accept-loss target", "rollback")
		b.Refused("add `--accept-loss target`", "rollback", "--without-target")
		b.wantOutput("would be stranded", "rollback", "--without-target", "--dry-run")
	}

	began := time.Now()
	var report api.SwitchReport
	b.ok(json.Unmarshal([]byte(b.Must("rollback", "--json", "--without-target", "--accept-loss", "target")), &report))
	took := time.Since(began)
	if cutOff := b.Role(node.Gateway)[1].Name; !restartControl && !slices.Contains(report.LeftBehind.Unconfirmed, cutOff) {
		b.t.Errorf("%s is cut off, and the rollback names %q", cutOff, report.LeftBehind.Unconfirmed)
	}
	clitest.Eventually(b.t, "the gateway that is cut off to serve the source", func() bool {
		result, err := b.cutOff.Do(b.t.Context(), client.Get("wallets", 0))
		return err == nil && result.Side == "source"
	})
	b.awaitTransfers("source", 20)
	stop()
	b.relay.cut.Store(false)
	b.wantOutput("Not closed", "status")
	b.Refused("stranded", "cutover")
	b.ok(b.books().balance())

	b.target.revive()
	var list strandedList
	clitest.Eventually(b.t, "the list of stranded writes", func() bool { return b.JSON(&list, "stranded") == 0 })
	listed := b.books()
	b.ok(listed.account(list, false))
	oldest := firstFault.Sub(listed.oldestStranded(list, firstFault))
	if len(list.Transactions) > 0 {
		b.wantAllRefused()
	}
	for range 2 {
		b.JSON(&list, "stranded", "--apply")
		b.ok(b.books().account(list, true))
	}
	applied := len(slices.DeleteFunc(slices.Clone(list.Transactions), func(txn api.StrandedTxn) bool { return !txn.Applied }))
	b.t.Logf("round %d, %s: the source opened in %.1f s and the command took %.1f s; %d transactions stranded, the oldest acknowledged %.2f s before the fault; %d applied",
		number, death, report.PauseSeconds, took.Seconds(), len(list.Transactions), oldest.Seconds(), applied)
	if *deadTargets > 0 && (took > rescueLimit || oldest > strandedLimit) {
		b.t.Errorf("round %d is over a limit", number)
	}
	b.Must("dismiss")
	b.writeOff()
	b.Ready()
	b.Must("verify")
	b.Must("cutover")
	b.ok(b.books().account(strandedList{}, false))
	return len(list.Transactions)
}

func (b *bank) wantOutput(words string, args ...string) {
	b.t.Helper()
	if output := b.Must(args...); !strings.Contains(output, words) {
		b.t.Errorf("%q does not say %q:\n%s", args, words, output)
	}
}

func (b *bank) wantAllRefused() {
	b.t.Helper()
	for _, command := range []string{"cutover", "recopy", "abort", "finish"} {
		b.Refused("stranded", command)
	}
}

// transfer is one that a client has sent. Its Acknowledged is zero unless the client was told that it is saved.
type transfer struct {
	Payer, Payee, Amount int64
	Acknowledged         time.Time
}

type strandedList struct {
	Transactions []api.StrandedTxn
	Incomplete   string
}

// books is what the clients have sent, and what the live side holds.
type books struct {
	sent     map[int64]transfer
	stored   map[int64]bool
	balances []int64
}

// balance fails unless each wallet holds the sum of its stored transfers.
func (k books) balance() error {
	sums := make([]int64, len(k.balances))
	for id := range k.stored {
		t := k.sent[id]
		sums[t.Payer], sums[t.Payee] = sums[t.Payer]-t.Amount, sums[t.Payee]+t.Amount
	}
	for wallet, sum := range sums {
		if k.balances[wallet] != sum {
			return fmt.Errorf("wallet %d holds %d, and its transfers come to %d", wallet, k.balances[wallet], sum)
		}
	}
	return nil
}

// keysOf returns the ids that a transaction writes in a table.
func keysOf(txn api.StrandedTxn, table string) (ids []int64) {
	for _, w := range txn.Writes {
		if key := []int64{}; w.Table == table && json.Unmarshal(w.Key, &key) == nil {
			ids = append(ids, key...)
		}
	}
	return ids
}

// account fails unless the books balance, and each acknowledged transfer is either stored or listed whole. One that has been applied is both.
func (k books) account(list strandedList, applying bool) error {
	if list.Incomplete != "" {
		return fmt.Errorf("the list is incomplete: %s", list.Incomplete)
	}
	listed := map[int64]bool{}
	for _, txn := range list.Transactions {
		wallets := keysOf(txn, "wallets")
		if len(keysOf(txn, "transfers")) == 0 {
			return fmt.Errorf("wallets %v are listed without their transfer", wallets)
		}
		for _, id := range keysOf(txn, "transfers") {
			switch t := k.sent[id]; {
			case !slices.Contains(wallets, t.Payer) || !slices.Contains(wallets, t.Payee):
				return fmt.Errorf("transfer %d is listed without both of its wallets", id)
			case listed[id]:
				return fmt.Errorf("transfer %d is listed twice", id)
			case k.stored[id] != (applying && txn.Applied):
				return fmt.Errorf("transfer %d is listed as applied: %t, and is stored: %t", id, txn.Applied, k.stored[id])
			}
			listed[id] = true
		}
	}
	for id, t := range k.sent {
		if !t.Acknowledged.IsZero() && !k.stored[id] && !listed[id] {
			return fmt.Errorf("transfer %d was acknowledged, and is neither stored nor listed", id)
		}
	}
	return k.balance()
}

func (k books) oldestStranded(list strandedList, oldest time.Time) time.Time {
	for _, txn := range list.Transactions {
		for _, id := range keysOf(txn, "transfers") {
			if at := k.sent[id].Acknowledged; !at.IsZero() && at.Before(oldest) {
				oldest = at
			}
		}
	}
	return oldest
}

func TestCheckOfTheBooksCanFail(t *testing.T) {
	write := func(table string, id int) api.StrandedWrite {
		return api.StrandedWrite{Table: table, Key: fmt.Appendf(nil, "[%d]", id)}
	}
	for want, spoil := range map[string]func(*books, *strandedList){
		"<nil>":                     func(*books, *strandedList) {},
		"wallet 1 holds 0":          func(k *books, _ *strandedList) { k.balances[1] = 0 },
		"neither stored nor listed": func(_ *books, l *strandedList) { l.Transactions = nil },
		"without both":              func(_ *books, l *strandedList) { l.Transactions[0].Writes = l.Transactions[0].Writes[:2] },
		"without their transfer":    func(_ *books, l *strandedList) { l.Transactions[0].Writes = l.Transactions[0].Writes[1:] },
		"listed twice":              func(_ *books, l *strandedList) { l.Transactions = slices.Repeat(l.Transactions, 2) },
		"is stored: true":           func(k *books, _ *strandedList) { k.stored[2] = true },
		"is stored: false":          func(_ *books, l *strandedList) { l.Transactions[0].Applied = true },
	} {
		k := books{map[int64]transfer{1: {0, 1, 5, time.Now()}, 2: {1, 0, 7, time.Now()}}, map[int64]bool{1: true}, []int64{-5, 5}}
		list := strandedList{Transactions: []api.StrandedTxn{{Writes: []api.StrandedWrite{write("transfers", 2), write("wallets", 0), write("wallets", 1)}}}}
		if spoil(&k, &list); !strings.Contains(fmt.Sprint(k.account(list, true)), want) {
			t.Errorf("want %q, and have %v", want, k.account(list, true))
		}
	}
}
