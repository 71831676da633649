package history

import (
	"io"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/core/side"
)

var counter, register = Key{Counters, 0}, Key{Registers, 0}

func at(second float64) Span {
	start := time.Duration(second * float64(time.Second))
	return Span{start, start + 100*time.Millisecond}
}

func count(n, value int64) Row { return Row{Exists: true, N: n, Value: value} }

func holds(value int64) Row { return Row{Exists: true, Value: value} }

// The places of some ops in sound.
const (
	refusedAdd = 1
	lateRead   = 6
	lastPut    = 7
)

// sound has a cutover, a refused write, an unknown one that lands late, and one that never does.
func sound() *History {
	done := func(second float64, s side.Role, key Key, kind string, value int64, row Row) Op {
		return Op{Span: at(second), Key: key, Via: ViaClient, Kind: kind, Value: value, Outcome: Done, Side: s, Row: row}
	}
	h := &History{
		Setup: Setup{Version: version, Keys: 1, Shards: 1},
		Ops: []Op{
			done(1, side.Source, counter, Add, 1, count(1, 1)),
			{Span: at(2), Key: counter, Kind: Add, Value: 2, Outcome: Refused, Code: client.CodeUnavailable},
			{Span: at(3), Key: counter, Kind: Add, Value: 4, Outcome: Unknown},
			{Span: at(3), Key: counter, Kind: Add, Value: 8, Outcome: Unknown},
			done(4, side.Source, register, Put, 1, holds(1)),
			done(12, side.Target, counter, Add, 16, count(2, 17)),
			done(13, side.Target, counter, Get, 0, count(3, 21)),
			done(16, side.Target, register, Put, 2, holds(2)),
			{Span: at(17), Key: register, Kind: Insert, Value: 3, Outcome: Refused, Code: client.CodeExists},
		},
		Samples: []Sample{
			{Span: at(0), Key: counter, Side: side.Target, Copying: true},
			{Span: at(2), Key: counter, Side: side.Target, Row: count(1, 1)},
			{Span: at(5), Key: register, Side: side.Source, Row: holds(1)},
			{Span: at(14), Key: counter, Side: side.Target, Row: count(3, 21)},
			{Span: at(17), Key: register, Side: side.Source, Row: holds(2)},
		},
		Switches: []Switch{{Span: Span{10 * time.Second, 15 * time.Second}, To: side.Target, Live: side.Target}},
		Faults:   []Fault{{Span: at(10), Kind: "kill"}},
		Statuses: []Status{{Phase: "replicating"}},
		Resumes:  []Resume{{Before: 5, After: 5}},
	}
	for _, s := range []side.Role{side.Source, side.Target} {
		h.Contents = append(h.Contents,
			Contents{Span: at(20), Side: s, Table: Counters, Rows: map[int64]Row{0: count(3, 21)}},
			Contents{Span: at(20), Side: s, Table: Registers, Rows: map[int64]Row{0: holds(2)}})
	}
	return h
}

func (h *History) sample(s side.Role, key Key, row Row) {
	h.Samples = append(h.Samples, Sample{Span: at(18), Key: key, Side: s, Row: row})
}

func TestSoundHistoryPasses(t *testing.T) {
	var report strings.Builder
	if !sound().Report(&report) {
		t.Fatal(report.String())
	}
}

type doctored struct {
	check, story string
	doctor       func(*History)
}

func TestEachCheckFailsOnADoctoredHistory(t *testing.T) {
	cases := []doctored{
		{"linearizable", "a read after the cutover is stale", func(h *History) { h.Ops[lateRead].Row = count(1, 1) }},
		{"linearizable", "the cutover loses a write", func(h *History) { h.Ops[5].Row, h.Ops[lateRead].Row = count(1, 16), count(2, 20) }},
		{"linearizable", "an unknown write lands before it is sent", func(h *History) { h.Ops[2].Span = at(14) }},
		{"linearizable", "an insert finds a row that is not there", func(h *History) {
			h.Ops[lastPut].Kind, h.Ops[lastPut].Value, h.Ops[lastPut].Row = Delete, 0, Row{}
		}},
		{"exact counters", "a write is applied twice", func(h *History) { h.sample(side.Source, counter, count(4, 25)) }},
		{"exact counters", "the sides order writes differently", func(h *History) { h.sample(side.Source, counter, count(2, 5)) }},
		{"exact counters", "half a transaction shows", func(h *History) { h.Ops[lateRead].Row.Torn = true }},
		{"refused writes", "a refused add lands", func(h *History) { h.Ops[refusedAdd].Value = 4 }},
		{"refused writes", "a refused insert lands", func(h *History) { h.sample(side.Target, register, holds(3)) }},
		{"true refusals", "a switch makes a request forbidden", func(h *History) {
			h.Ops[refusedAdd].Via, h.Ops[refusedAdd].Code = ViaClient, client.CodeForbidden
		}},
		{"stored order", "replay moves a counter back", func(h *History) { h.sample(side.Target, counter, count(2, 17)) }},
		{"stored order", "replay moves a register back", func(h *History) { h.sample(side.Source, register, holds(1)) }},
		{"stored order", "a row vanishes outside a copy", func(h *History) { h.sample(side.Target, counter, Row{}) }},
		{"one writable side", "the standby takes a write", func(h *History) { h.Ops[4].Side = side.Target }},
		{"one writable side", "the old side serves after the new", func(h *History) { h.Ops[lateRead].Side = side.Source }},
		{"one writable side", "an attempt that was given up opens the new side", func(h *History) { h.Switches[0].Live, h.Switches[0].Exit = side.Source, 1 }},
		{"write pause", "writes stop for over five seconds", func(h *History) { h.Switches[0].Start = 6 * time.Second }},
		{"write pause", "one shard's writes never come back", func(h *History) { h.Shards, h.Switches[0].End = 2, 16*time.Second }},
		{"no false drift", "drift is reported", func(h *History) { h.Statuses[0].Drift = 1 }},
		{"no false drift", "damage is reported", func(h *History) { h.Statuses[0].Damage = 1 }},
		{"no false drift", "a wrong version is reported", func(h *History) { h.Statuses[0].Wrong = 1 }},
		{"no false drift", "the migration halts", func(h *History) { h.Statuses[0].Phase = "halted" }},
		{"drift found", "a proof skips a key", func(h *History) { h.Planted = []Planted{{Keys: []Key{counter}}} }},
		{"drift found", "a proof lists a sound key", func(h *History) { h.Planted = []Planted{{Reported: []Key{counter}}} }},
		{"equal sides", "the standby lacks a row", func(h *History) { clear(h.Contents[0].Rows) }},
		{"equal sides", "both sides lack a write", func(h *History) { h.Contents[1].Rows[0], h.Contents[3].Rows[0] = holds(1), holds(1) }},
		{"equal sides", "both sides have an extra row", func(h *History) { h.Contents[1].Rows[7], h.Contents[3].Rows[7] = holds(1), holds(1) }},
		{"equal sides", "the sides were never read", func(h *History) { h.Contents = nil }},
		{"still after abort", "a worker writes after abort", func(h *History) {
			h.Contents = append(h.Contents, Contents{Table: Registers, Aborts: 1}, Contents{Table: Registers, Aborts: 1, Rows: map[int64]Row{0: holds(1)}})
		}},
		{"resumed copy", "the copy starts again", func(h *History) { h.Resumes[0].After = 0 }},
		{"progress", "the drill waited in vain", func(h *History) { h.Stalls = []Stall{{}} }},
		{"progress", "no write follows the last fault", func(h *History) { h.Faults[0].End = 19 * time.Second }},
	}
	cases = append(cases, moneyCases...)
	untried := map[string]bool{}
	for _, check := range checks {
		untried[check.name] = true
	}
	for _, c := range cases {
		delete(untried, c.check)
		h := sound()
		if c.doctor(h); h.Check()[c.check] == nil || h.Report(io.Discard) {
			t.Errorf("%s: %q passes; found %q", c.story, c.check, h.Check())
		}
	}
	for name := range maps.Keys(untried) {
		t.Errorf("no case makes %q fail", name)
	}
}

func TestOnlyAWideFaultExcusesAPause(t *testing.T) {
	h := sound()
	h.Switches[0].Start, h.Faults[0].Wide = 6*time.Second, true
	if found := h.Check(); len(found) > 0 {
		t.Fatal(found)
	}
}

func TestRecordIsReadBack(t *testing.T) {
	path, want := filepath.Join(t.TempDir(), "record"), sound()
	r, err := Create(path, want.Setup)
	if err != nil {
		t.Fatal(err)
	}
	for _, op := range want.Ops {
		r.Add(Event{Op: &op})
	}
	if err := r.Close(); err != nil {
		t.Fatal(err)
	}
	if got, err := Read(path); err != nil || got.Keys != want.Keys || !reflect.DeepEqual(got.Ops, want.Ops) {
		t.Fatalf("read %+v, %v", got, err)
	}
	if err := os.WriteFile(path, []byte(`{"setup": {"version": 99}}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Read(path); err == nil || !strings.Contains(err.Error(), "version 99") {
		t.Fatalf("a record of another version: %v", err)
	}
}
