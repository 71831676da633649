package shard

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/loss"
)

// The keys of mixed, by how they are stored.
const copied, rewritten, deleted, inserted, unused = 10, 20, 30, 900, 901

func mixed(t *testing.T) *twins {
	w := filled(t)
	for key, kind := range map[int]wire.Kind{rewritten: wire.Put, deleted: wire.Delete, inserted: wire.Put} {
		w.replay(op(kind, string(keyOf(key)), counter(1)).Items)
	}
	return w
}

// lose removes stored keys, as damage would.
func (r *replica) lose(keys ...[]byte) {
	must(r.t, r.changeLocally(func(u *update) (err error) {
		for _, key := range keys {
			err = errors.Join(err, u.batch.Delete(key, nil))
		}
		return err
	}))
}

// loseOneOfEach leaves each key of mixed that was ever stored without its latest value.
func (r *replica) loseOneOfEach() {
	must(r.t, r.Corrupt(op(wire.Delete, string(keyOf(copied)), nil)))
	r.lose(documentSpace.key("c", keyOf(rewritten)), documentSpace.key("c", keyOf(deleted)), documentSpace.key("c", keyOf(inserted)))
}

// requireRefused fails unless a get, an insert and a scan each single out these keys of mixed.
func (r *replica) requireRefused(when string, want ...int) {
	r.t.Helper()
	scan, err := r.Scan(&pb.ScanRequest{Span: &pb.Span{Collection: "c"}, MaxBytes: 1 << 20}, nil)
	must(r.t, err)
	for _, key := range []int{copied, copied + 1, rewritten, deleted, inserted, unused} {
		told := []bool{slices.ContainsFunc(scan.Vanished, func(k []byte) bool { return bytes.Equal(k, keyOf(key)) })}
		for _, tamper := range []*pb.Tamper{op(wire.Get, string(keyOf(key)), nil), op(wire.Insert, string(keyOf(key)), nil)} {
			result := r.apply(encode(r.t, &pb.Command{Kind: &pb.Command_Tamper{Tamper: tamper}})).(*pb.Result)
			refusal, _, err := record.Pack(result.Outcomes).Next()
			must(r.t, err)
			told = append(told, bytes.Contains(refusal, []byte(loss.ErrDamagedRow.Error())))
		}
		if slices.Contains(told, !slices.Contains(want, key)) {
			r.t.Errorf("%s, a scan, a get and an insert take key %d for lost: %v", when, key, told)
		}
	}
}

func TestVanishedDocumentStaysRefusedWhereverItIsMoved(t *testing.T) {
	l, all := mixed(t).paged, []int{copied, rewritten, deleted, inserted}
	l.requireRefused("at first")
	l.loseOneOfEach()
	l.requireRefused("after the loss", all...)

	refilled := prepared(t)
	must(t, refilled.Restore(l.Applied(), bytes.NewReader(l.contents())))
	refilled.requireRefused("in a refilled replica", all...)

	must(t, l.Flush())
	dir := l.backup()
	_, err := CopyReadable(dir, dir+".new")
	must(t, err)
	open(t, dir+".new").requireRefused("in a salvaged replica", all...)

	must(t, l.dissolveAll(documentSpace.all()))
	must(t, l.Vouch([]byte("c\x00")))
	l.requireRefused("with no pages, and before the scrub", all...)
	must(t, l.Accept(&pb.Span{Collection: "c"}))
	l.write(op(wire.Put, string(keyOf(inserted)), counter(2)))
	l.requireRefused("after a put", copied, rewritten, deleted)
	must(t, l.Vouch([]byte("c\x00")))
	if l.requireRefused("once it is accepted"); l.scrub(func() {}) != nil {
		t.Error("the scrub still reports damage")
	}
}

func (r *replica) keysIn(s space) (keys [][]byte) {
	_, err := s.all().walk(r.db, false, func(key, _ []byte) bool { keys = append(keys, bytes.Clone(key)); return true })
	must(r.t, err)
	return keys
}

func TestEitherCopyOfTheIndexServesItsPage(t *testing.T) {
	for _, index := range []space{pageSpace, sparePageSpace} {
		w := mixed(t)
		w.paged.lose(w.paged.keysIn(index)[1:40]...)
		w.paged.reclaimNow()
		alike(w, (*Shard).Lookup, &pb.LookupRequest{Items: op(wire.Get, string(keyOf(copied)), nil).Items})
		w.compare()
	}
}

// Versions 1 and 2 differ from this one only in that they have no roll and one index.
func TestEarlierDataGetsItsRollAsItOpens(t *testing.T) {
	w := mixed(t)
	w.paged.lose(slices.Concat(w.paged.keysIn(rollSpace), w.paged.keysIn(sparePageSpace))...)
	must(t, w.paged.changeLocally(func(u *update) error { u.progress.Version = 2; return nil }))
	w.paged = w.paged.crashed(t)
	w.paged.lose(w.paged.keysIn(pageSpace)...)
	w.compare()
	w.paged.requireRefused("at first")
	w.paged.loseOneOfEach()
	w.paged.requireRefused("after the loss", copied, rewritten, deleted, inserted)
}
