package shard

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/fields"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/loss"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

var alone = Place{Shards: 1}

// replica is a shard, and the log that it has been given.
type replica struct {
	*Shard
	t   testing.TB
	log []raftlog.Entry
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, dir string) *replica {
	s, err := Open(dir, alone, noLosses(t))
	must(t, err)
	t.Cleanup(func() { must(t, s.Close()) })
	return &replica{Shard: s, t: t}
}

func prepared(t testing.TB) *replica {
	r := open(t, t.TempDir())
	r.run(&pb.Command{Kind: &pb.Command_Prepare{Prepare: &pb.Declare{Collections: []*pb.Collection{{Name: "c", IdTypes: []string{"text"}}}}}})
	return r
}

func (r *replica) apply(data []byte) any {
	r.log = append(r.log, raftlog.Entry{Index: r.Applied() + 1, Data: data})
	results, err := r.Apply(r.log[len(r.log)-1:])
	must(r.t, err)
	return results[0]
}

func encode(t testing.TB, command *pb.Command) []byte {
	command.Migration = "m"
	data, err := Encode(command)
	must(t, err)
	return data
}

func (r *replica) run(command *pb.Command) {
	r.t.Helper()
	if err, refused := r.apply(encode(r.t, command)).(error); refused {
		r.t.Fatal(err)
	}
}

func op(kind wire.Kind, key string, body []byte) *pb.Tamper {
	return &pb.Tamper{Items: wire.Items{}.Append(wire.Item{Kind: kind, Collection: []byte("c"), Key: []byte(key), Body: body})}
}

func (r *replica) write(tamper *pb.Tamper) {
	r.run(&pb.Command{Kind: &pb.Command_Tamper{Tamper: tamper}})
}

func counter(n int64) []byte { return bsoncore.NewDocumentBuilder().AppendInt64("n", n).Build() }

var addOne = fields.AppendDelta(nil, "n", fields.Int64, 1)

func (r *replica) contents() []byte {
	snapshot, err := r.Snapshot()
	must(r.t, err)
	var b bytes.Buffer
	must(r.t, errors.Join(snapshot.Write(&b), snapshot.Close()))
	return b.Bytes()
}

// scrub makes a pass, a document at a time, and calls between after each step.
func (r *replica) scrub(between func()) (damaged []string) {
	for request := (&pb.ScrubRequest{Collections: []string{"c"}, MaxBytes: 1}); ; between() {
		reply, err := r.Scrub(request, nil)
		must(r.t, err)
		for _, span := range reply.Damaged {
			damaged = append(damaged, "["+string(span.From)+"]")
		}
		if request.Resume = reply.Resume; reply.Resume == nil {
			return damaged
		}
	}
}

func TestCrashLeavesAnEarlierStateThatTheLogCompletes(t *testing.T) {
	r := prepared(t)
	r.write(op(wire.Put, "a", counter(0)))
	r.write(op(wire.Increment, "a", addOne))
	must(t, r.db.Flush())
	r.write(op(wire.Increment, "a", addOne))
	r.write(op(wire.Put, "b", counter(7)))
	upkeep, err := r.Upkeep()
	must(t, err)
	// With no write-ahead log, a checkpoint holds just what a crash would leave.
	dir := filepath.Join(t.TempDir(), "crashed")
	must(t, r.db.Checkpoint(dir))
	crashed := open(t, dir)
	if crashed.Applied() != 3 || upkeep.Durable != 3 {
		t.Fatalf("%d commands survived and %d were called durable; want 3", crashed.Applied(), upkeep.Durable)
	}
	_, err = crashed.Apply(r.log[3:])
	must(t, err)
	if !bytes.Equal(crashed.contents(), r.contents()) {
		t.Error("the states differ")
	}
}

func TestRestoreReplacesEverything(t *testing.T) {
	from, to := prepared(t), prepared(t)
	from.write(op(wire.Put, "a", counter(1)))
	to.write(op(wire.Put, "stale", counter(2)))
	contents := from.contents()
	if err := to.Restore(2, bytes.NewReader(contents[:len(contents)-1])); err == nil {
		t.Error("half a snapshot was restored")
	}
	if _, err := to.Status(new(pb.StatusRequest)); err == nil {
		t.Error("half a snapshot was served")
	}
	must(t, to.Restore(2, bytes.NewReader(contents)))
	for _, r := range []*replica{from, to} {
		r.write(op(wire.Increment, "a", addOne))
	}
	if !bytes.Equal(to.contents(), from.contents()) {
		t.Error("the states differ")
	}
}

func TestOtherVersionsAndShardsAreRefused(t *testing.T) {
	dir := t.TempDir()
	s, err := Open(dir, alone, noLosses(t))
	must(t, err)
	if _, err := s.Apply([]raftlog.Entry{{Index: 1}, {Index: 2, Data: []byte{9}}}); err == nil || !strings.Contains(err.Error(), "version 9") {
		t.Errorf("a command of version 9 gave %v", err)
	}
	must(t, s.Close())
	if _, err := Open(dir, Place{Shard: 1, Shards: 2}, noLosses(t)); err == nil || !strings.Contains(err.Error(), "shard 0 of 1") {
		t.Errorf("another shard's data gave %v", err)
	}
	s, err = Open(dir, alone, noLosses(t))
	must(t, err)
	batch := s.db.NewBatch(0)
	must(t, errors.Join(batch.Set(progressSpace.first(), []byte{9}, nil), batch.Commit(), s.Close()))
	if _, err := Open(dir, alone, noLosses(t)); err == nil || !strings.Contains(err.Error(), "version 9") {
		t.Errorf("data of version 9 gave %v", err)
	}
}

func TestChangeLogKeepsItsNewerHalfAtTheCap(t *testing.T) {
	r := prepared(t)
	r.maxRetainedBytes = 4000
	for n := range int64(1000) {
		r.write(op(wire.Put, "a", counter(n)))
		if retained := r.progress.Changes.retainedBytes(); retained > 4100 || n > 200 && retained < 1900 {
			t.Fatalf("%d bytes are retained after %d writes", retained, n)
		}
	}
	after := func(commit uint64) (*pb.ChangesReply, error) {
		return r.ReadChanges(t.Context(), &pb.ChangesRequest{Migration: "m", After: wire.PositionMessage(side.EndOf(commit))})
	}
	start := r.progress.Changes.Start
	if _, err := after(start - 1); !errors.Is(err, side.ErrHistoryLost) {
		t.Errorf("reading before the start gave %v", err)
	}
	if reply, err := after(start); err != nil || len(reply.Runs) != int(r.Applied()-start) {
		t.Errorf("reading from the start gave %d changes, %v; want %d", len(reply.GetRuns()), err, r.Applied()-start)
	}
}

func TestScrub(t *testing.T) {
	for name, c := range map[string]struct {
		damage, then *pb.Tamper
		want         string
	}{
		"sound":            {op(wire.Get, "b", nil), nil, "[]"},
		"changed":          {op(wire.Put, "b", counter(9)), nil, "[[b]]"},
		"added":            {op(wire.Put, "bb", counter(9)), nil, "[[bb]]"},
		"removed":          {op(wire.Delete, "b", nil), nil, "[[]]"},
		"changed and used": {op(wire.Put, "b", counter(9)), op(wire.Increment, "b", addOne), "[[b]]"},
		"removed and put":  {op(wire.Delete, "b", nil), op(wire.Put, "b", counter(3)), "[[]]"},
	} {
		t.Run(name, func(t *testing.T) {
			r := prepared(t)
			for _, key := range []string{"a", "b", "c", "d"} {
				r.write(op(wire.Put, key, counter(1)))
			}
			must(t, r.Corrupt(c.damage))
			if c.then != nil {
				r.write(c.then)
			}
			traffic := func() {
				r.write(op(wire.Increment, "a", addOne))
				r.write(op(wire.Increment, "d", addOne))
			}
			for pass := range 2 {
				if got := fmt.Sprint(r.scrub(traffic)); got != c.want {
					t.Errorf("pass %d reported %s, want %s", pass, got, c.want)
				}
			}
			must(t, r.Accept(&pb.Span{Collection: "c"}))
			if got := r.scrub(traffic); got != nil {
				t.Errorf("after Accept, a pass reported %s", got)
			}
		})
	}
}

// No command, however malformed, may stop a replica or put its sums out.
func FuzzCommand(f *testing.F) {
	r := prepared(f)
	r.run(&pb.Command{Kind: &pb.Command_SetCursors{SetCursors: &pb.Cursors{Cursors: []*pb.Cursor{{}}}}})
	for step := range uint32(2) {
		r.run(&pb.Command{Kind: &pb.Command_MoveGates{MoveGates: &pb.MoveGates{Collections: []string{"c"}, Step: step + 1}}})
	}
	for _, tamper := range []*pb.Tamper{op(wire.Put, "a", counter(1)), op(wire.Set, "b", counter(2)), op(wire.Increment, "a", addOne)} {
		for _, command := range []*pb.Command{
			{Kind: &pb.Command_Tamper{Tamper: tamper}},
			{Kind: &pb.Command_Apply{Apply: &pb.Apply{Items: tamper.Items}}},
			{Kind: &pb.Command_Load{Load: &pb.Load{Collection: "c", Items: tamper.Items}}},
			{Kind: &pb.Command_Release{Release: &pb.Position{Commit: 6}}},
		} {
			f.Add(encode(f, command)[1:])
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r.t, r.log = t, nil
		if command := new(pb.Command); proto.Unmarshal(data, command) == nil {
			_, _ = r.Read(command, 0)
		}
		r.apply(append([]byte{formatVersion}, data...))
		if reply, err := r.Scrub(&pb.ScrubRequest{Collections: []string{"c"}, MaxBytes: 1 << 30}, nil); err != nil || reply.Damaged != nil {
			t.Fatalf("the scrub gave %v, %v", reply, err)
		}
	})
}

func noLosses(t testing.TB) *loss.Record {
	losses, err := loss.Open(t.TempDir(), false)
	must(t, err)
	return losses
}
