package shard

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
	"github.com/tidemark/tidemark/internal/engine/raftlog/disk"
)

// logged is a replica whose commands are in real segment files, so that its loads become pages.
type logged struct {
	*replica
	dir      string
	segments *disk.Store
}

func openLogged(t testing.TB, dir string) *logged {
	segments, err := disk.Open(filepath.Join(dir, "log"), disk.Mark{}, disk.Options{SegmentBytes: 100 << 10, Sync: func(*os.File) error { return nil }})
	must(t, err)
	t.Cleanup(func() { must(t, segments.Close()) })
	l := &logged{replica: open(t, filepath.Join(dir, "data")), dir: dir, segments: segments}
	l.KeepLoadsInLog(segments.Locate)
	for l.Applied() < segments.Last().Index {
		entries, err := segments.Read(l.Applied()+1, segments.Last().Index, 1<<20)
		must(t, err)
		_, err = l.Apply(entries)
		must(t, err)
	}
	return l
}

func (l *logged) apply(data []byte) any {
	must(l.t, l.segments.Append([]raftlog.Entry{{Index: l.Applied() + 1, Term: 1, Data: data}}))
	return l.replica.apply(data)
}

func (l *logged) trim() {
	upkeep, err := l.Upkeep()
	must(l.t, err)
	must(l.t, l.segments.Trim(upkeep.Durable))
}

// crashed opens a copy of what a crash would leave. The copy has no hard links, like a backup.
func (l *logged) crashed(t *testing.T) *logged {
	dir := t.TempDir()
	must(t, l.db.Checkpoint(filepath.Join(dir, "data")))
	for _, folder := range []string{"log", "data/pages"} {
		must(t, os.CopyFS(filepath.Join(dir, folder), os.DirFS(filepath.Join(l.dir, folder))))
	}
	return openLogged(t, dir)
}

func (l *logged) reclaimNow() {
	_, err := l.reclaim(l.t.Context(), context.Context.Err)
	must(l.t, err)
}

func (l *logged) pageFiles() []string {
	paths, err := filepath.Glob(filepath.Join(l.dir, "data/pages/*"))
	must(l.t, err)
	return paths
}

// twins run the same commands, one with pages and one without, and must answer alike.
type twins struct {
	t          *testing.T
	paged      *logged
	plain      *replica
	generation uint64
}

var names = []string{"c", "cc"}

func newTwins(t *testing.T) *twins {
	w := &twins{t: t, paged: openLogged(t, t.TempDir()), plain: open(t, t.TempDir())}
	declare := new(pb.Declare)
	for _, name := range names {
		declare.Collections = append(declare.Collections, &pb.Collection{Name: name, IdTypes: []string{"text"}})
	}
	w.run(&pb.Command{Kind: &pb.Command_Prepare{Prepare: declare}})
	w.run(&pb.Command{Kind: &pb.Command_SetCursors{SetCursors: &pb.Cursors{Cursors: []*pb.Cursor{{}}}}})
	w.wipe()
	return w
}

func (w *twins) run(command *pb.Command) {
	w.t.Helper()
	command.Epoch = 1
	data := encode(w.t, command)
	got, want := w.paged.apply(data), w.plain.apply(data)
	if err, refused := want.(error); refused {
		w.t.Fatal(err)
	}
	if result, ok := got.(*pb.Result); !ok || !proto.Equal(result, want.(*pb.Result)) {
		w.t.Fatalf("a %T gave %v with pages, and %v without", command.Kind, got, want)
	}
}

func (w *twins) wipe() {
	w.generation++
	for _, step := range []side.GateStep{side.GateWiped, side.GateOpen} {
		w.run(&pb.Command{Kind: &pb.Command_MoveGates{MoveGates: &pb.MoveGates{Collections: names, Generation: w.generation, Step: uint32(step)}}})
	}
}

func keyOf(n int) []byte { return fmt.Appendf(nil, "%05d", n) }

func padded(n int64, size int) []byte {
	return bsoncore.NewDocumentBuilder().AppendInt64("n", n).AppendString("pad", strings.Repeat("x", size)).Build()
}

func (w *twins) load(name string, from, to int, step, size func() int) {
	var items wire.Items
	for n := from; n < to; n += step() {
		items = items.Append(wire.Item{Kind: wire.Put, Key: keyOf(n), Body: padded(int64(from), size())})
	}
	w.run(&pb.Command{Kind: &pb.Command_Load{Load: &pb.Load{Collection: name, Generation: w.generation, Items: items}}})
}

func (w *twins) loadRun(from, to int) {
	w.load("c", from, to, func() int { return 1 }, func() int { return 1000 })
}

func (w *twins) replay(items wire.Items) {
	w.run(&pb.Command{Kind: &pb.Command_Apply{Apply: &pb.Apply{Items: items}}})
}

// alike makes one read of both.
func alike[Request any, Reply proto.Message](w *twins, read func(*Shard, Request) (Reply, error), request Request) {
	w.t.Helper()
	got, err := read(w.paged.Shard, request)
	must(w.t, err)
	want, err := read(w.plain.Shard, request)
	if must(w.t, err); !proto.Equal(got, want) {
		w.t.Fatalf("%v gave %.300s with pages, and %.300s without", request, fmt.Sprint(got), fmt.Sprint(want))
	}
}

func (w *twins) compare() {
	w.t.Helper()
	if !bytes.Equal(w.paged.contents(), w.plain.contents()) {
		w.t.Fatal("the snapshots differ")
	}
	alike(w, scrubAtOnce, &pb.ScrubRequest{Collections: names, MaxBytes: 1 << 30})
}

const keySpace = 1500

func (w *twins) randomStep(random *rand.Rand) {
	name, from := names[random.IntN(2)], random.IntN(keySpace)
	items := func(kinds ...wire.Kind) (items wire.Items) {
		for range 1 + random.IntN(40) {
			item := wire.Item{Kind: kinds[random.IntN(len(kinds))], Collection: []byte(name), Key: keyOf(from + random.IntN(60))}
			if item.Kind == wire.Put || item.Kind == wire.Set {
				item.Body = counter(random.Int64())
			}
			items = items.Append(item)
		}
		return items
	}
	switch draw := random.IntN(200); {
	case draw < 50:
		repeats := random.IntN(8) / 7
		w.load(name, from, from+random.IntN(100), func() int { return 1 - repeats + random.IntN(2) }, func() int { return 600 << (random.IntN(12) / 11 * 4) })
	case draw < 90:
		w.replay(items(wire.Put, wire.Set, wire.Delete))
	case draw < 105:
		w.run(&pb.Command{Kind: &pb.Command_Tamper{Tamper: &pb.Tamper{Items: items(wire.Get, wire.Put, wire.Delete)}}})
	case draw < 140:
		span := &pb.Span{Collection: name, From: keyOf(from), To: keyOf(from + random.IntN(300))}
		alike(w, scanAtOnce, &pb.ScanRequest{Span: span, MaxBytes: 1 << random.IntN(20), KeysOnly: draw%3 == 0, Digests: draw%3 == 1})
		alike(w, (*Shard).Split, &pb.SplitRequest{Span: span, Parts: 3})
	case draw < 180:
		alike(w, (*Shard).Lookup, &pb.LookupRequest{Items: items(wire.Get)})
	case draw < 185:
		must(w.t, w.paged.Flush())
		w.paged.trim()
	case draw < 193:
		w.paged.reclaimNow()
	case draw < 198:
		w.paged = w.paged.crashed(w.t)
	default:
		w.compare()
		w.wipe()
	}
}

func scanAtOnce(s *Shard, r *pb.ScanRequest) (*pb.ScanReply, error) { return s.Scan(r, nil) }

func scrubAtOnce(s *Shard, r *pb.ScrubRequest) (*pb.ScrubReply, error) { return s.Scrub(r, nil) }
