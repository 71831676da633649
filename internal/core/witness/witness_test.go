package witness_test

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/witness"
)

// store is one shard whose log has these epochs, one for each commit.
type store struct {
	name          string
	log           []uint64
	asked, served int
}

func newStore(name string, commits int) *store {
	return (&store{name: "rowstore " + name}).grown(commits, 1)
}

func (s *store) grown(commits int, epoch uint64) *store {
	return &store{name: s.name, log: slices.Concat(s.log, slices.Repeat([]uint64{epoch}, commits))}
}

func (*store) RunsSince(context.Context, int, side.Mark) bool { return false }

func (*store) Engine() string { return "rowstore" }

func (s *store) Identify(context.Context) (string, error) {
	s.asked++
	return s.name, nil
}

func (s *store) Show(_ context.Context, _ int, seen side.Mark) (side.Mark, error) {
	s.asked++
	return s.run(seen)
}

func (s *store) run(seen side.Mark) (side.Mark, error) {
	if seen.Commit > uint64(len(s.log)) || seen.Commit > 0 && s.log[seen.Commit-1] != seen.Epoch {
		return side.Mark{}, side.ErrAhead
	}
	s.served++
	return side.Mark{Commit: uint64(len(s.log)), Epoch: s.log[len(s.log)-1]}, nil
}

func served(t *testing.T, w *witness.Witness, s *store) bool {
	t.Helper()
	err := w.Guard(t.Context(), 0, s.run)
	if err != nil && !side.Refused(err) {
		t.Fatalf("%v leaves the outcome unknown", err)
	}
	return err == nil
}

func home(ws *witness.Witnesses, url string, s *store) *witness.Witness {
	return ws.Of(side.Config{URL: url, Place: witness.HomePlace}, s)
}

// serves opens a store as the gateways' source, and reports whether a call goes through.
func serves(t *testing.T, ws *witness.Witnesses, s *store) bool {
	t.Helper()
	return served(t, home(ws, "rowstore://a", s), s)
}

func informed() *witness.Witnesses {
	ws := new(witness.Witnesses)
	ws.Hear(nil)
	return ws
}

func trade(control *witness.Witnesses, gateways ...*witness.Witnesses) {
	for _, g := range gateways {
		g.Hear(control.Trade(g.Report()))
	}
}

// joining returns a new gateway's witnesses.
func joining(control *witness.Witnesses) *witness.Witnesses {
	ws := new(witness.Witnesses)
	trade(control, ws)
	return ws
}

// having returns a control plane that has seen a store.
func having(t *testing.T, s *store) *witness.Witnesses {
	control := informed()
	gateway := joining(control)
	serves(t, gateway, s)
	trade(control, gateway)
	return control
}

func forget(ws *witness.Witnesses, s *store) {
	ws.Forget(func(name string) bool { return name == s.name })
}

func TestAWitnessThatHasHeardNothingLetsNoCallThrough(t *testing.T) {
	if s := newStore("x", 10); serves(t, new(witness.Witnesses), s) || !serves(t, informed(), s) {
		t.Error("only the witness that has heard should call")
	}
}

func TestALossStandsUntilItIsAccepted(t *testing.T) {
	old := newStore("x", 9)
	control := having(t, old.grown(1, 1))
	first, second := joining(control), joining(control)
	if serves(t, second, old) {
		t.Fatal("a shard was served without a commit that another had seen")
	}
	// A caller that was cut off takes the restored log further.
	cutOff, further := informed(), old.grown(11, 1)
	serves(t, cutOff, further)
	trade(control, second, cutOff, first)
	if serves(t, first, further) || len(control.Known().Lost()[old.name]) != 1 {
		t.Fatal("a later commit hid the loss")
	}
	forget(control, old)
	trade(control, second)
	if all := control.Known(); !serves(t, second, old) || len(all.Lost()) > 0 {
		t.Errorf("once the loss is accepted, the marks are %+v", all)
	}
}

func TestAnAnswerFromBeforeAnAcceptedLossIsNotKept(t *testing.T) {
	ws, s := informed(), newStore("x", 9)
	for _, answer := range []error{nil, side.ErrAhead} {
		err := home(ws, "rowstore://a", s).Guard(t.Context(), 0, func(side.Mark) (side.Mark, error) {
			forget(ws, s)
			return side.Mark{Commit: 10}, answer
		})
		if errors.Is(err, side.ErrLostData) != (answer != nil) || !serves(t, ws, s) {
			t.Errorf("after the answer %v, the shard is not served as it is (%v)", answer, err)
		}
	}
}

func TestMarksFollowAStoreToAnyURLAndPlace(t *testing.T) {
	old := newStore("x", 9)
	healthy := old.grown(1, 1)
	for _, place := range []string{witness.HomePlace, "the source of a later migration"} {
		config := side.Config{URL: "rowstore://elsewhere", Place: place}
		ws := joining(having(t, healthy))
		if !served(t, ws.Of(config, healthy), healthy) || served(t, ws.Of(config, old), old) {
			t.Errorf("as %s, only the store with every commit should be served", place)
		}
	}
}

func TestAStrangerIsRefusedAndHarmsNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		holder, found := newStore("x", 10), newStore("y", 20)
		control := having(t, holder)
		wrong, right := joining(control), joining(control)
		w := home(wrong, "rowstore://b", found)
		if first := served(t, w, found); first || served(t, w, found) || found.asked != 1 || found.served > 0 {
			t.Fatalf("another store was asked %d times, and served %d", found.asked, found.served)
		}
		if got := wrong.Report()[witness.HomePlace].Stranger; got != (witness.Sighting{Store: found.name, URL: "rowstore://b"}) {
			t.Errorf("the gateway reports %+v", got)
		}
		if trade(control, wrong, right); !serves(t, right, holder) || right.Report()[witness.HomePlace].Stranger.Store != "" {
			t.Error("one gateway's stranger troubled another")
		}
		// The right disks are put back behind the same address.
		*found = *holder
		if time.Sleep(time.Second); !served(t, w, found) || wrong.Report()[witness.HomePlace].Stranger.Store != "" {
			t.Error("the holder is still taken for a stranger")
		}
	})
}

func TestAStoreThatLosesItsPlaceKeepsItsMarks(t *testing.T) {
	old, heir := newStore("x", 9), newStore("y", 1)
	healthy := old.grown(1, 1)
	control := having(t, healthy)
	gateway := joining(control)
	w := home(gateway, "rowstore://a", healthy)
	served(t, w, healthy)
	control.Assign(witness.HomePlace, heir.name)
	if trade(control, gateway); served(t, w, healthy) || !serves(t, gateway, heir) {
		t.Error("only the new holder should be served")
	}
	control.Assign(witness.HomePlace, old.name)
	if trade(control, gateway); serves(t, gateway, old) {
		t.Error("the first store came back with old disks, and was served")
	}
}

func TestTheControlPlaneDecidesBetweenTwoClaims(t *testing.T) {
	for _, names := range [][2]string{{"x", "y"}, {"y", "x"}} {
		control, a, b := informed(), newStore(names[0], 1), newStore(names[1], 1)
		first, second := joining(control), joining(control)
		wa, wb := home(first, "rowstore://a", a), home(second, "rowstore://b", b)
		served(t, wa, a)
		served(t, wb, b)
		if trade(control, first, second, first); !served(t, wa, a) || served(t, wb, b) {
			t.Errorf("only %s, which the control plane heard of first, should be served", a.name)
		}
	}
}

func TestARunningGatewayLearnsWhoTookThePlace(t *testing.T) {
	s := newStore("x", 10)
	control := having(t, s)
	gateway := joining(control)
	w := home(gateway, "rowstore://a", s)
	before, _ := w.Admissions(t.Context())
	*s = *newStore("emptied", 1)
	control.Accept(witness.HomePlace, witness.Sighting{Store: s.name, URL: "rowstore://a"})
	if trade(control, gateway); gateway.Report()[witness.HomePlace].Stranger.Store != "" {
		t.Error("the gateway reports the store that it found before, and the operator might accept that")
	}
	if after, err := w.Admissions(t.Context()); err != nil || after <= before || !served(t, w, s) || gateway.Known()[s.name].Marks[0].Commit != 1 {
		t.Errorf("the era went from %d to %d (%v), and the marks are %+v", before, after, err, gateway.Known())
	}
}

// A gateway that was cut off takes a restored log past every mark, in a new epoch.
func TestALongerLogDoesNotHideALoss(t *testing.T) {
	old := newStore("x", 5)
	healthy, regrown := old.grown(5, 1), old.grown(15, 2)
	for _, asker := range []string{"the gateway that was cut off", "another gateway", "the control plane"} {
		control := having(t, old)
		cutOff, other := joining(control), joining(control)
		serves(t, other, healthy)
		trade(control, other)
		serves(t, cutOff, regrown)
		trade(control, cutOff, other)
		ws := map[string]*witness.Witnesses{"the gateway that was cut off": cutOff, "another gateway": other, "the control plane": control}[asker]
		if serves(t, ws, regrown) || len(ws.Known().Lost()) != 1 {
			t.Errorf("%s does not see the loss", asker)
		}
	}
}

func TestCallsCostNothingMoreButOnceAnEpoch(t *testing.T) {
	s := newStore("x", 10)
	control := having(t, s)
	busy, idle := joining(control), joining(control)
	s.asked = 0
	wBusy, wIdle := home(busy, "rowstore://a", s), home(idle, "rowstore://a", s)
	for round := range 100 {
		s.log = append(s.log, uint64(1+round/50))
		ok := served(t, wBusy, s)
		if trade(control, busy, idle, idle); !ok || !served(t, wIdle, s) || wIdle.InspectUnseen(t.Context(), 0) != nil {
			t.Fatalf("a healthy store was refused in round %d", round)
		}
	}
	// Each gateway asks who the store is, and each may ask for the first epoch's last mark.
	if s.asked > 4 {
		t.Errorf("200 calls took %d more", s.asked)
	}
}

// Unlike a row store, a document store inherits only the marks of its own URL.
func TestOrderOfAddressesDoesNotHideMarksSavedByURL(t *testing.T) {
	ws, old := new(witness.Witnesses), (&store{name: "docstore x"}).grown(8, 1)
	ws.Hear(witness.Knowledge{"docstore://a:1,b:1,c:1": {Marks: map[int]side.Mark{0: {Commit: 9, Epoch: 1}}}})
	w := ws.Of(side.Config{URL: "docstore://c:1,b:1,a:1", Place: "the target of a migration"}, old)
	if err := w.Guard(t.Context(), 0, old.run); !errors.Is(err, side.ErrLostData) {
		t.Errorf("old disks gave %v", err)
	}
	if forget(ws, old); !served(t, ws.Of(side.Config{URL: "docstore://a:1,b:1,c:1", Place: "the target of a migration"}, old), old) {
		t.Error("the saved marks outlast an accepted loss")
	}
}

func TestMarksSavedByURLGoOnGuarding(t *testing.T) {
	const saved = `{"rowstore://a:1,b:1,c:1":{"era":2,"marks":{"0":{"c":10,"e":7}}},"rowstore://before:1":{"era":0,"marks":{"0":{"c":5,"e":1}}}}`
	load := func() *witness.Witnesses {
		var heard witness.Knowledge
		if err := json.Unmarshal([]byte(saved), &heard); err != nil {
			t.Fatal(err)
		}
		ws := new(witness.Witnesses)
		ws.Hear(heard)
		return ws
	}
	old := newStore("x", 5)
	healthy := old.grown(5, 7)
	for _, url := range []string{"rowstore://a:1,b:1,c:1", "rowstore://c:1,a:1,b:1", "rowstore://moved:1"} {
		if ws := load(); !served(t, home(ws, url, healthy), healthy) || served(t, home(ws, "rowstore://moved:2", old), old) {
			t.Errorf("after an upgrade at %s, only the store with every commit should be served", url)
		}
		ws := load()
		if served(t, home(ws, url, old), old) {
			t.Errorf("old disks were served at %s", url)
		}
		if forget(ws, old); !served(t, home(ws, url, old), old) {
			t.Errorf("at %s, the saved marks outlast an accepted loss", url)
		}
	}
	ws, other := load(), newStore("y", 1)
	served(t, home(ws, "rowstore://a:1,b:1,c:1", healthy), healthy)
	if !served(t, ws.Of(side.Config{URL: "rowstore://new:1", Place: "the source of a later migration"}, other), other) {
		t.Error("a new store was held to the marks of another")
	}
}

func TestGatewaysThatStartAskOneQuestionEach(t *testing.T) {
	const shards, gateways = 400, 60
	s, control := newStore("x", 10), informed()
	start := func() {
		ws := joining(control)
		w := home(ws, "rowstore://a", s)
		for shard := range shards {
			if err := errors.Join(w.InspectUnseen(t.Context(), shard), w.Guard(t.Context(), shard, s.run)); err != nil {
				t.Fatal(err)
			}
		}
		trade(control, ws)
	}
	if start(); s.asked != 1+shards {
		t.Errorf("the first gateway asked %d questions of %d shards with no marks", s.asked, shards)
	}
	s.asked = 0
	for range gateways {
		start()
	}
	if s.asked != gateways {
		t.Errorf("%d gateways asked %d questions", gateways, s.asked)
	}
}

func TestACallThatComesJustBeforeTheFirstWordIsServed(t *testing.T) {
	ws := new(witness.Witnesses)
	time.AfterFunc(50*time.Millisecond, func() { ws.Hear(nil) })
	if !serves(t, ws, newStore("x", 10)) {
		t.Error("the call was refused")
	}
}
