package shard

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"

	"github.com/tidemark/tidemark/internal/core/record"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/loss"
	"github.com/tidemark/tidemark/internal/engine/lsm"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

func (r *replica) documents() map[string]string {
	all := map[string]string{}
	_, err := documentSpace.all().documents(r.db, true, func(key []byte, f found) bool {
		all[string(key[1:])] = string(f.document)
		return true
	})
	must(r.t, err)
	return all
}

// backup returns a copy of the replica's files.
func (l *logged) backup() string {
	dir := filepath.Join(l.t.TempDir(), "data")
	must(l.t, l.db.Checkpoint(dir))
	must(l.t, os.CopyFS(filepath.Join(dir, pagesDir), os.DirFS(filepath.Join(l.dir, "data", pagesDir))))
	return dir
}

func checkSalvage(got, want map[string]string, lost lsm.Ranges) error {
	for key, document := range got {
		if want[key] != document {
			return fmt.Errorf("%q is stale", key)
		}
	}
	for key := range want {
		if _, kept := got[key]; !kept && !lost.Has([]byte(key)) {
			return fmt.Errorf("%q is gone, and in no lost range", key)
		}
	}
	return nil
}

func TestASalvagedShardHasNoStaleDocument(t *testing.T) {
	t.Parallel()
	lostSome := map[string]bool{}
	for seed := range uint64(6) {
		w, random := newTwins(t), rand.New(rand.NewPCG(seed, 0))
		for step := range 150 {
			if w.randomStep(random); step%50 == 49 {
				must(t, w.paged.Flush())
			}
		}
		want := w.plain.documents()
		for _, pattern := range []string{"*.sst", "*.blob", "pages/*"} {
			whole := w.paged.backup()
			paths, _ := filepath.Glob(filepath.Join(whole, pattern))
			if pattern != "*.sst" && len(paths) > 0 { // Only those differ in what kind of key they hold.
				paths = paths[random.IntN(len(paths)):][:1]
			}
			for _, path := range paths {
				dir := filepath.Join(t.TempDir(), "data")
				must(t, errors.Join(os.CopyFS(dir, os.DirFS(whole)), os.Remove(dir+path[len(whole):])))
				lost, err := CopyReadable(dir, dir+".new")
				if errors.Is(err, lsm.ErrOwnRecords) {
					continue
				}
				must(t, err)
				salvaged, err := Open(dir+".new", alone, noLosses(t))
				must(t, err)
				got := (&replica{Shard: salvaged, t: t}).documents()
				if err := errors.Join(checkSalvage(got, want, lost), salvaged.Close()); err != nil {
					t.Fatalf("seed %d, without %s: %v", seed, filepath.Base(path), err)
				}
				lostSome[pattern] = lostSome[pattern] || len(got) < len(want)
			}
		}
	}
	if want := "map[*.blob:true *.sst:true pages/*:true]"; fmt.Sprint(lostSome) != want {
		t.Errorf("documents were lost with these files only: %v", lostSome)
	}
}

func refusedForLoss(r *replica, tamper *pb.Tamper) bool {
	result := r.apply(encode(r.t, &pb.Command{Kind: &pb.Command_Tamper{Tamper: tamper}})).(*pb.Result)
	refusal, _, err := record.Pack(result.Outcomes).Next()
	must(r.t, err)
	return bytes.Contains(refusal, []byte(loss.ErrUnreadable.Error()))
}

func TestALostDocumentIsRefusedUntilItIsPutOrVouchedFor(t *testing.T) {
	r, lost := prepared(t), lsm.Ranges{loss.Span([]byte("c\x00"), []byte("b"), []byte("y"))}
	must(t, r.losses.Add(lost, lost, false))
	for _, kind := range []wire.Kind{wire.Get, wire.Insert, wire.Upsert, wire.Delete, wire.Put} {
		if refusedForLoss(r, op(kind, "a", counter(1))) || refusedForLoss(r, op(kind, "m", counter(1))) != (kind != wire.Put) {
			t.Errorf("op %d is refused outside the range, or taken inside it", kind)
		}
	}
	read := func(key string) bool { return !refusedForLoss(r, op(wire.Get, key, nil)) }
	must(t, r.Vouch([]byte("c\x00")))
	before := []bool{read("m"), read("n")}
	must(t, errors.Join(r.losses.Mend(lost[0]), r.Vouch([]byte("c\x00"))))
	if !slices.Equal(before, []bool{true, false}) || !read("n") {
		t.Errorf("before the mend a put key and a lost one are answered: %v; after it: %v", before, read("n"))
	}
}

func TestAnEarlierCommandThatNeedsALostDocumentStopsTheShard(t *testing.T) {
	r, lost := prepared(t), lsm.Ranges{{}}
	must(t, r.losses.Add(lost, lost, true))
	increment := op(wire.Increment, "a", addOne)
	entry := raftlog.Entry{Index: r.Applied() + 1, Data: encode(t, &pb.Command{Kind: &pb.Command_Tamper{Tamper: increment}})}
	if _, err := r.Apply([]raftlog.Entry{entry}); err == nil {
		t.Fatal("a command that may have been acknowledged was refused")
	}
	if r.Lead(1); !refusedForLoss(r, increment) {
		t.Error("a new command was not refused")
	}
}

// Pebble reports no damage in a value that lies apart from its key, and the patrol has no hash of an earlier run's file.
func TestADamagedBlobOfAnEarlierRunStopsTheShard(t *testing.T) {
	r, dir := prepared(t), filepath.Join(t.TempDir(), "data")
	document := bsoncore.NewDocumentBuilder().AppendString("note", strings.Repeat("x", 4000)).Build()
	r.write(op(wire.Put, "a", document))
	must(t, errors.Join(r.Flush(), r.db.Checkpoint(dir)))
	paths, _ := filepath.Glob(filepath.Join(dir, "*.blob"))
	if len(paths) == 0 {
		t.Fatal("the document is in no blob file")
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		must(t, err)
		content[10] ^= 1
		must(t, errors.Join(os.Remove(path), os.WriteFile(path, content, 0o600))) // The checkpoint only links to it.
	}
	r = open(t, dir)
	if _, err := r.Scrub(&pb.ScrubRequest{Collections: []string{"c"}, MaxBytes: 1 << 20}, nil); err == nil {
		t.Fatal("the scrub read the document")
	}
	if _, err := r.Upkeep(); !errors.Is(err, lsm.ErrDamaged) {
		t.Errorf("the shard goes on with its files: %v", err)
	}
}
