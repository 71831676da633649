package shard

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
	"github.com/tidemark/tidemark/internal/engine/raftlog/disk"
)

func TestPagesChangeNoAnswer(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w, random := newTwins(t), rand.New(rand.NewPCG(seed, 0))
			paged, plain := 0, 0
			for range 500 {
				w.randomStep(random)
				paged, plain = paged+len(w.paged.keysIn(pageSpace)), plain+len(w.plain.keysIn(pageSpace))
			}
			if w.compare(); paged == 0 || plain > 0 {
				t.Errorf("%d pages were seen where there should be some, and %d where there should be none", paged, plain)
			}
			if damaged := w.paged.scrub(func() {}); damaged != nil {
				t.Errorf("the scrub reports %v", damaged)
			}
		})
	}
}

// filled has four files of pages, and then a segment without a load.
func filled(t *testing.T) *twins {
	w := newTwins(t)
	for from := 0; from < 400; from += 100 {
		w.loadRun(from, from+100)
	}
	w.replay(nil)
	return w
}

func TestReclaimGivesUpSparseFilesOnly(t *testing.T) {
	w := filled(t)
	if w.paged.reclaimNow(); len(w.paged.pageFiles()) != 4 {
		t.Fatalf("of four full files, these are left: %v", w.paged.pageFiles())
	}
	must(t, w.paged.Flush())
	w.paged.trim()
	earlier, err := w.paged.Snapshot()
	must(t, err)
	want := w.plain.contents()
	for n := 100; n < 150; n++ {
		w.replay(op(wire.Delete, string(keyOf(n)), nil).Items)
	}
	if w.paged.reclaimNow(); len(w.paged.pageFiles()) != 3 {
		t.Fatalf("after half of one file was deleted, these are left: %v", w.paged.pageFiles())
	}
	var got bytes.Buffer
	if must(t, earlier.Write(&got)); !bytes.Equal(got.Bytes(), want) {
		t.Error("a snapshot lost documents with a file that was removed after it")
	}
	must(t, earlier.Close())
	// The loads have left the log and the file is gone, so the moved documents must be durable.
	w.paged = w.paged.crashed(t)
	w.compare()
	w.wipe()
	if w.paged.reclaimNow(); len(w.paged.pageFiles()) != 0 {
		t.Errorf("after a wipe, these are left: %v", w.paged.pageFiles())
	}
}

func TestLinksThatACrashLeftUnnamedAreRemoved(t *testing.T) {
	w := filled(t)
	w.paged = w.paged.crashed(t)
	if before := len(w.paged.pageFiles()); before != 8 {
		t.Fatalf("the loads were applied again, and there are %d files", before)
	}
	if w.paged.reclaimNow(); len(w.paged.pageFiles()) != 4 {
		t.Errorf("these are left: %v", w.paged.pageFiles())
	}
	w.compare()
}

func TestDamagedPageStopsTheReplica(t *testing.T) {
	for name, damage := range map[string]func(path string, content []byte) error{
		"changed": func(path string, content []byte) error {
			content[len(content)/2] ^= 1
			return os.WriteFile(path, content, 0o600)
		},
		"cut short": func(path string, content []byte) error { return os.Truncate(path, int64(len(content)/2)) },
		"removed":   func(path string, _ []byte) error { return os.Remove(path) },
	} {
		t.Run(name, func(t *testing.T) {
			l := filled(t).paged
			must(t, l.Flush())
			path := l.pageFiles()[0]
			content, err := os.ReadFile(path)
			must(t, err)
			l.trim()
			must(t, damage(path, content))
			l = l.crashed(t)
			_, scanned := l.Scan(&pb.ScanRequest{Span: &pb.Span{Collection: "c"}, MaxBytes: 1 << 20}, nil)
			_, scrubbed := l.Scrub(&pb.ScrubRequest{Collections: names, MaxBytes: 1 << 20}, nil)
			_, kept := l.Upkeep()
			for _, err := range []error{scanned, scrubbed, kept} {
				if err == nil || !strings.Contains(err.Error(), filepath.Base(path)) {
					t.Errorf("got %v, which does not name the file", err)
				}
			}
		})
	}
}

func TestLoadsAreCopiedIfTheLogCannotBeLinked(t *testing.T) {
	w := newTwins(t)
	w.paged.KeepLoadsInLog(func(uint64) (raftlog.Location, error) {
		return raftlog.Location{Segment: disk.SegmentID{Path: filepath.Join(w.paged.dir, "elsewhere")}}, nil
	})
	w.loadRun(0, 100)
	if w.compare(); len(w.paged.pageFiles()) != 0 {
		t.Error("a file was linked")
	}
}
