package history

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

var left, right = Key{Counters, 0}, Key{Counters, 1}

func between(start, end time.Duration) Span { return Span{start * time.Second, end * time.Second} }

// The places of some ops in bank.
const (
	transfer   = 0
	readOfBoth = 2
)

// bank has a transfer of 5 with a read of both counters beside it, and a payment of 7.
func bank() *History {
	op := func(span Span, txn int64, key Key, kind string, value, moved int64, row Row) Op {
		return Op{Span: span, Key: key, Txn: txn, Via: ViaClient, Kind: kind, Value: value, Moved: moved, Outcome: Done, Side: side.Source, Row: row}
	}
	h := &History{
		Setup: Setup{Version: version, Keys: 2, Shards: 1, Accounts: 2},
		Ops: []Op{
			op(between(1, 9), 1, left, Add, 1, -5, count(1, 1)), op(between(1, 9), 1, right, Add, 1, 5, count(1, 1)),
			op(between(2, 3), 2, left, Get, 0, 0, count(1, 1)), op(between(2, 3), 2, right, Get, 0, 0, count(1, 1)),
		},
		Totals:   []Total{{Whole: 2}},
		Payments: []Payment{{Span: between(10, 11), ID: 1, Payer: 1, Payee: 0, Amount: 7, Side: side.Source}},
	}
	for _, s := range []side.Role{side.Source, side.Target} {
		h.Contents = append(h.Contents,
			Contents{Span: at(30), Side: s, Table: Counters, Rows: map[int64]Row{0: count(1, 1), 1: count(1, 1)}},
			Contents{Span: at(30), Side: s, Table: Registers, Rows: map[int64]Row{0: holds(0)}},
			Contents{Span: at(30), Side: s, Table: Payments, Rows: map[int64]Row{1: count(1, 7)}},
			Contents{Span: at(30), Side: s, Table: Accounts, Rows: map[int64]Row{0: count(2, 2), 1: count(2, -2)}})
	}
	return h
}

func inBank(doctor func(*History)) func(*History) {
	return func(h *History) { *h = *bank(); doctor(h) }
}

func halfRead(h *History) { h.Ops[readOfBoth].Row = count(0, 0) }

// readsOutOfTime has one read see the transfer, and a later one, of the other key, miss it.
func readsOutOfTime(h *History) {
	h.Ops[readOfBoth].Txn = 0
	h.Ops[readOfBoth+1].Txn, h.Ops[readOfBoth+1].Span, h.Ops[readOfBoth+1].Row = 0, between(4, 5), count(0, 0)
}

// crossedWrites has two transfers come in one order on one key, and in the other on the other.
func crossedWrites(h *History) {
	h.Ops[transfer].Row = count(2, 3)
	for i, row := range []Row{count(1, 2), count(2, 3)} {
		op := &h.Ops[readOfBoth+i]
		op.Kind, op.Value, op.Row = Add, 2, row
		h.Contents[0].Rows[int64(i)], h.Contents[4].Rows[int64(i)] = count(2, 3), count(2, 3)
	}
}

// writeSkew has each of two transactions miss the other's write.
func writeSkew(h *History) {
	for _, i := range []int{transfer, readOfBoth + 1} {
		h.Ops[i].Kind, h.Ops[i].Value, h.Ops[i].Row = Get, 0, count(0, 0)
	}
	h.Ops[readOfBoth].Kind, h.Ops[readOfBoth].Value = Add, 1
}

// halfApplied has a transfer of unknown outcome reach one key only.
func halfApplied(h *History) {
	h.Ops[readOfBoth].Outcome, h.Ops[readOfBoth+1].Outcome = Unknown, Unknown
	h.Ops[transfer].Outcome, h.Ops[transfer+1].Outcome = Unknown, Unknown
	h.Contents[0].Rows[1], h.Contents[4].Rows[1] = count(0, 0), count(0, 0)
}

func slowPayment(h *History) { h.Payments[0].Span = between(10, 18) }

func waitOnTarget(cause string, span Span) func(*History) {
	return func(h *History) {
		slowPayment(h)
		h.Payments[0].Side, h.Outages = side.Target, []Outage{{span, side.Target, cause}}
	}
}

var moneyCases = []doctored{
	{"strictly serializable", "a read sees half a transfer", inBank(halfRead)},
	{"balances", "a read of all balances is off", inBank(func(h *History) { h.Totals[0].Sum = 5 })},
	{"balances", "a read of all balances lacks one", inBank(func(h *History) { h.Totals[0].Whole = 1 })},
	{"balances", "the balances are never read", inBank(func(h *History) { h.Totals = nil })},
	{"balances", "a payment is applied twice", inBank(func(h *History) { h.Contents[7].Rows = map[int64]Row{0: count(3, 9), 1: count(3, -9)} })},
	{"balances", "a payment is lost whole", inBank(func(h *History) {
		h.Contents[6].Rows, h.Contents[7].Rows = nil, map[int64]Row{0: count(1, -5), 1: count(1, 5)}
	})},
	{"balances", "a payment appears", inBank(func(h *History) { h.Contents[6].Rows[2] = count(2, 1) })},
	{"application's wait", "a payment waits 8 s", inBank(slowPayment)},
	{"application's wait", "a payment is given up", inBank(func(h *History) { h.Payments[0].Side = "" })},
	{"application's wait", "a payment waits for the standby's failover", inBank(func(h *History) {
		slowPayment(h)
		h.Outages = []Outage{{Span: between(10, 17), Side: side.Target}}
	})},
	{"application's wait", "a payment waits for a switch that lacks the config servers", inBank(waitOnTarget(Rights, between(10, 18)))},
	{"application's wait", "the twin waits for that switch too", inBank(func(h *History) {
		waitOnTarget(Rights, between(10, 18))(h)
		h.Outages = append(h.Outages, Outage{Span: between(10, 18), Side: side.Target})
	})},
	{"application's wait", "a payment waits long after the twin has", inBank(waitOnTarget("", between(0, 12)))},
	{"application's wait", "a payment waits long after a prepared transaction has ended", inBank(waitOnTarget(Prepared, between(0, 12)))},
}

func TestSoundBankPasses(t *testing.T) {
	if found := bank().Check(); len(found) > 0 {
		t.Fatal(found)
	}
}

func TestOrderIsDemandedAcrossKeysThatAreEachInOrder(t *testing.T) {
	for name, doctor := range map[string]func(*History){
		"half a transfer": halfRead, "reads out of time": readsOutOfTime, "crossed writes": crossedWrites, "half applied": halfApplied, "write skew": writeSkew,
	} {
		h := bank()
		doctor(h)
		found := h.Check()
		delete(found, "progress") // No write is acknowledged in the last.
		if delete(found, "balances"); !slices.Equal(slices.Collect(maps.Keys(found)), []string{"strictly serializable"}) {
			t.Errorf("%s: found %q", name, found)
		}
	}
}

func TestTheLiveSidesOwnFailoverExcusesItsLength(t *testing.T) {
	h := bank()
	slowPayment(h)
	for end, excused := range map[time.Duration]bool{12: false, 13: true} {
		h.Outages = []Outage{{Span: between(10, end), Side: side.Source}}
		if found := h.Check(); (len(found) == 0) != excused {
			t.Errorf("with an outage until %d s: found %q", end, found)
		}
	}
}

func TestAPreparedTransactionExcusesAWaitBesideIt(t *testing.T) {
	h := bank()
	waitOnTarget(Prepared, between(10, 14))(h)
	if found := h.Check(); len(found) > 0 {
		t.Error(found)
	}
}

func TestAKnownWaitIsToldFromOtherFailures(t *testing.T) {
	for cause, other := range map[string]string{Rights: GatewayPrepared, GatewayPrepared: Rights} {
		for end, known := range map[time.Duration]bool{12: false, 18: true} {
			h := bank()
			if waitOnTarget(cause, between(10, end))(h); (len(h.CheckBeyond(cause)) == 0) != known || len(h.CheckBeyond(other)) == 0 || len(h.Check()) == 0 {
				t.Errorf("when %s until %d s: want %v, found %q", cause, end, known, h.Check())
			}
			if h.Totals[0].Sum = 5; len(h.CheckBeyond(cause)) == 0 {
				t.Error("a wrong balance passes")
			}
		}
	}
}

func TestAPreparedTransactionExcusesOnlyTheTimeForWhichItWasSeen(t *testing.T) {
	for end, excused := range map[time.Duration]bool{24: false, 25: true} {
		h := bank()
		waitOnTarget(Prepared, between(1, end))(h)
		if h.Payments[0].Span = between(1, 30); (h.Check()["application's wait"] == nil) != excused {
			t.Errorf("with a transaction prepared until %d s: found %q", end, h.Check())
		}
	}
}
