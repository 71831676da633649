package rehearse

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/core/precheck"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// A table is read at up to mostPieces places, one for each pieceBytes, in chunks of chunkBytes.
	mostPieces, pieceBytes, chunkBytes = 64, 2 << 20, 4 << 20
	// weighedBytes of each chunk are compressed to see what they would take on disk.
	weighedBytes = 96 << 10
)

// filler is one run of Fill.
type filler struct {
	Options
	source  side.Side
	scratch Scratch
	samples []*sample
	pieces  []piece

	// mu guards what follows, and the samples' counts.
	mu     sync.Mutex
	links  *links
	report Report
}

// sample is what has been read of one table.
type sample struct {
	table *record.Table
	size  side.Size
	// large says that it is not expected to fit its share, and partial that it has not.
	large, partial bool
	rows, parents  int64
	documentBytes  int64
	// weighedRows would take weighedDisk.
	weighedRows, weighedDisk int64
	emptyBuild               time.Duration
}

// piece is the first bytes of a range.
type piece struct {
	*sample
	within side.Range
	bytes  int
}

func (s *sample) blame(err error) error {
	if err != nil {
		return fmt.Errorf("table %q: %w", s.table.Name, err)
	}
	return nil
}

// scale is how many of the table's rows each sampled one stands for.
func (s *sample) scale() float64 {
	if !s.partial || s.rows == 0 {
		return 1
	}
	return max(float64(s.size.Rows)/float64(s.rows), 1)
}

func (s *sample) diskBytes() int64 {
	return precheck.CollectionBytes + int64(float64(s.weighedDisk)/float64(max(s.weighedRows, 1))*float64(s.rows)*s.scale())
}

// shareOf returns the most that one table may take of a budget. The small ones leave their rest to the others.
func shareOf(sizes []side.Size, budget int64) int64 {
	bytes := make([]int64, len(sizes))
	for i, size := range sizes {
		bytes[i] = size.Bytes
	}
	slices.Sort(bytes)
	for i, b := range bytes {
		if left := int64(len(bytes) - i); left == 1 || b > budget/left {
			return max(budget/left, 1)
		}
		budget -= b
	}
	return budget
}

// divide spreads each table's pieces over its keys, since old rows are often unlike new ones.
func (f *filler) divide(ctx context.Context, tables []*record.Table, sizes []side.Size) error {
	share := shareOf(sizes, f.SampleBytes)
	for i, t := range tables {
		s := &sample{table: t, size: sizes[i], large: sizes[i].Bytes > share}
		ranges, err := f.source.Split(ctx, t, side.Range{}, int(min(min(share, s.size.Bytes)/pieceBytes+1, mostPieces)))
		if err != nil {
			return s.blame(err)
		}
		each := int(share) / len(ranges)
		if !s.large { // Its ranges are not quite equal.
			each = min(2*each, int(share))
		}
		for _, r := range ranges {
			f.pieces = append(f.pieces, piece{s, r, max(each, 1)})
		}
		f.samples = append(f.samples, s)
	}
	return nil
}

// read gives the chunks of a piece, and reports whether they are all of its range.
func (f *filler) read(ctx context.Context, p piece, take func([]side.Entry) error) (whole bool, _ error) {
	for left := p.bytes; ; {
		chunk, err := f.source.Scan(ctx, side.ScanRequest{Table: p.table, Range: p.within, MaxBytes: min(left, chunkBytes), Sample: true})
		if err == nil {
			err = take(chunk.Entries)
		}
		for _, entry := range chunk.Entries {
			left -= max(len(entry.Row), 1)
		}
		if p.within = chunk.Rest; err != nil || chunk.Last || left <= p.bytes/4 { // A chunk may stop a quarter short.
			return chunk.Last, p.blame(err)
		}
	}
}

func (f *filler) copyPiece(ctx context.Context, p piece) (work, error) {
	whole, err := f.read(ctx, p, func(entries []side.Entry) error {
		stored, err := f.load(ctx, p.table, entries)
		some := firstBytes(stored, weighedBytes)
		disk := precheck.DiskBytes(p.table, some)
		f.mu.Lock()
		defer f.mu.Unlock()
		p.rows, p.weighedRows, p.weighedDisk = p.rows+int64(len(stored)), p.weighedRows+int64(len(some)), p.weighedDisk+disk
		return err
	})
	f.mu.Lock()
	defer f.mu.Unlock()
	p.partial = p.partial || !whole
	return work{of: p.sample}, err
}

func firstBytes(entries []side.Entry, bytes int) []side.Entry {
	for i, entry := range entries {
		if bytes -= len(entry.Row); bytes <= 0 {
			return entries[:i+1]
		}
	}
	return entries
}

// load returns the rows that were stored, and notes the others.
func (f *filler) load(ctx context.Context, t *record.Table, entries []side.Entry) ([]side.Entry, error) {
	var unfit []side.Rejection
	entries = slices.DeleteFunc(entries, func(e side.Entry) bool {
		if e.Problem != "" {
			unfit = append(unfit, side.Rejection{Table: t, Key: e.Key, Reason: e.Problem})
		}
		return e.Row == nil
	})
	refused, err := f.scratch.Load(ctx, t, entries)
	if refused != nil {
		names := (&side.RejectedError{Rows: refused}).Names()
		entries = slices.DeleteFunc(entries, func(e side.Entry) bool { return names(t, e.Key) })
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range append(unfit, refused...) {
		f.report.Unfit.add(t.Name, t.AppendKeyJSON(nil, r.Key), r.Reason)
	}
	for _, e := range entries {
		f.links.note(t, e)
	}
	return entries, err
}

// sweepPiece only takes the time of a sweep. The source may have changed since the copy, so a difference would show nothing.
func (f *filler) sweepPiece(ctx context.Context, p piece) (work, error) {
	_, err := f.read(ctx, p, func(entries []side.Entry) error {
		keys := make([]record.Key, len(entries))
		for i, e := range entries {
			keys[i] = e.Key
		}
		return f.scratch.ReadBack(ctx, p.table, keys)
	})
	return work{of: p.sample}, err
}
