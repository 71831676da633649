package side_test

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/side"
)

const store = "docstore://a"

// shardAt calls a shard whose log ends at a commit, and reports whether it was served.
func shardAt(t *testing.T, ws *side.Witnesses, commit uint64) bool {
	t.Helper()
	err := ws.Of(store).Guard(0, func(seen side.Mark) (side.Mark, error) {
		if seen.Commit > commit {
			return side.Mark{}, side.ErrAhead
		}
		return side.Mark{Commit: commit, Epoch: 1}, nil
	})
	if err != nil && !side.Refused(err) {
		t.Fatalf("%v leaves the outcome unknown", err)
	}
	return err == nil
}

func informed() *side.Witnesses {
	ws := new(side.Witnesses)
	ws.Hear(nil)
	return ws
}

func TestAWitnessThatHasHeardNothingLetsNoCallThrough(t *testing.T) {
	if shardAt(t, new(side.Witnesses), 10) || !shardAt(t, informed(), 10) {
		t.Error("only the witness that has heard should call")
	}
}

func TestALossStandsUntilItIsAccepted(t *testing.T) {
	first, second, control := informed(), informed(), informed()
	shardAt(t, first, 10)
	control.Hear(first.Testify())
	second.Hear(control.Testify())
	if shardAt(t, second, 9) {
		t.Fatal("a shard was served without a commit that another had seen")
	}
	control.Hear(second.Testify())
	// A caller that was cut off takes the restored log further.
	cutOff := informed()
	shardAt(t, cutOff, 20)
	control.Hear(cutOff.Testify())
	if first.Hear(control.Testify()); shardAt(t, first, 20) || len(control.Testify().Lost()[store]) != 1 {
		t.Fatal("a later commit hid the loss")
	}
	control.Forget(store, "postgres://user:password@host")
	control.Hear(second.Testify())
	second.Hear(control.Testify())
	if all := control.Testify(); !shardAt(t, second, 9) || len(all.Lost()) > 0 || len(all) != 1 {
		t.Errorf("once the loss is accepted, the marks are %+v", all)
	}
}

func TestAnAnswerFromBeforeAnAcceptedLossIsNotKept(t *testing.T) {
	ws := informed()
	for _, answer := range []error{nil, side.ErrAhead} {
		err := ws.Of(store).Guard(0, func(side.Mark) (side.Mark, error) {
			ws.Forget(store)
			return side.Mark{Commit: 10}, answer
		})
		if errors.Is(err, side.ErrLostData) != (answer != nil) || !shardAt(t, ws, 9) {
			t.Errorf("after the answer %v, the shard is not served as it is (%v)", answer, err)
		}
	}
}

func TestOrderOfAddressesDoesNotHideALoss(t *testing.T) {
	const saved, restarted = "rowstore://b:1,a:1,c:1", "rowstore://c:1,b:1,a:1"
	var ws side.Witnesses
	ws.Hear(side.Testimonies{saved: {Marks: map[int]side.Mark{0: {Commit: 9, Epoch: 1}}}})
	emptied := func(seen side.Mark) (side.Mark, error) {
		if seen.Commit > 0 {
			return side.Mark{}, side.ErrAhead
		}
		return side.Mark{}, nil
	}
	if err := ws.Of(restarted).Guard(0, emptied); !errors.Is(err, side.ErrLostData) {
		t.Errorf("an emptied store gave %v", err)
	}
	ws.Forget(restarted)
	if err := ws.Of(saved).Guard(0, emptied); err != nil {
		t.Errorf("once its loss was accepted, it gave %v", err)
	}
}
