package shard

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/loss"
	"github.com/tidemark/tidemark/internal/engine/lsm"
)

func (r *replica) loseWithTwin(key string) {
	tamper := op(wire.Delete, key, nil)
	tamper.Traceless = true
	must(r.t, r.Corrupt(tamper))
}

// refusesNewKeys returns what the replica would ask its peers, as it refuses an insert of a key that never was, or nil.
func (r *replica) refusesNewKeys() wire.Items {
	damaged, forget := r.Foresee(&pb.Execute{Items: op(wire.Insert, "new", counter(1)).Items})
	forget()
	return damaged
}

func TestUpgradeFindsWhatVanishedBeforeIt(t *testing.T) {
	for _, key := range []int{copied, inserted} {
		w := mixed(t)
		l := w.paged
		l.loseWithTwin(string(keyOf(key)))
		l.lose(slices.Concat(l.keysIn(rollSpace), l.keysIn(sparePageSpace))...)
		must(t, l.changeLocally(func(u *update) error { u.progress.Version = 2; return nil }))
		l = l.crashed(t)
		must(t, l.Vouch([]byte("c\x00")))
		asked := l.refusesNewKeys()
		if asked == nil {
			t.Fatalf("without key %d, it takes any key for absent", key)
		}
		for peer, sound := range map[*Shard]bool{w.plain.Shard: true, l.Shard: false} {
			if verdict, err := peer.Judge(&pb.Claim{Kind: &pb.Claim_Sound{Sound: asked}}); err != nil || verdict.Agrees != sound {
				t.Errorf("a peer that is sound (%t) would take the lead: %v, %v", sound, verdict, err)
			}
		}
		// The earlier program may have acknowledged this, and crashed.
		if l.write(op(wire.Insert, "old", counter(1))); l.documents()["c\x00old"] == "" {
			t.Error("an insert in the log was not applied again")
		}
		refilled := prepared(t)
		if must(t, refilled.Restore(l.Applied(), bytes.NewReader(l.contents()))); refilled.refusesNewKeys() == nil {
			t.Error("a refilled replica takes any key for absent")
		}
	}
}

func TestNewKeysAreRefusedOnlyForALossThatNothingElseCovers(t *testing.T) {
	lost, whole := lsm.Ranges{loss.Span([]byte("c\x00"), []byte("a"), []byte("b"))}, &pb.Span{Collection: "c"}
	for name, given := range map[string]struct {
		damage  func(*replica)
		refused bool
	}{
		"with its twin": {func(r *replica) { r.loseWithTwin("a") }, true},
		"beside one in the roll": {func(r *replica) {
			r.loseWithTwin("a")
			r.lose(documentSpace.key("c", []byte("b")))
		}, true},
		"in the roll": {func(r *replica) { r.lose(documentSpace.key("c", []byte("a"))) }, false},
		"in the roll, and put again": {func(r *replica) {
			r.lose(documentSpace.key("c", []byte("a")))
			r.write(op(wire.Put, "a", counter(2)))
		}, false},
		"in a damaged file": {func(r *replica) {
			r.loseWithTwin("a")
			must(t, r.losses.Add(lost, lost, false))
		}, false},
		"in a damaged file, and accepted": {func(r *replica) {
			r.loseWithTwin("a")
			must(t, errors.Join(r.losses.Add(lost, lost, false), r.losses.Mend(lost[0]), r.Vouch([]byte("c\x00"))))
		}, false},
	} {
		for _, step := range []side.FenceStep{side.Live, side.Standby} {
			r := prepared(t)
			r.run(&pb.Command{Kind: &pb.Command_MoveFence{MoveFence: wire.FenceMessage(side.Fence{Attempt: 1, Step: side.Sealed})}})
			r.run(&pb.Command{Kind: &pb.Command_MoveFence{MoveFence: wire.FenceMessage(side.Fence{Attempt: 1, Step: step})}})
			r.write(op(wire.Put, "a", counter(1)))
			r.write(op(wire.Put, "b", counter(1)))
			given.damage(r)
			must(t, r.Accept(whole))
			if refused := r.refusesNewKeys() != nil; refused != (given.refused && step == side.Live) {
				t.Errorf("a document of a %s shard vanished %s, and new keys are refused: %t", step, name, refused)
			}
		}
	}
}
