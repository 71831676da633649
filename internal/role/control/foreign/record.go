// Package foreign keeps the record of foreign writes: those that a side took,
// while it was not live, from anyone but Tidemark.
//
// Replay or a repair overwrites such a write, and the sides are then equal. So
// the record is made from the log and not from the drift, and stays until the
// operator dismisses it. A log is read again after any failure, so the record
// remembers each write's id, past its dismissal too.
//
// A Record belongs to one leader's term, and is safe for concurrent use.
package foreign

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/records"
)

const (
	// Past maxWrites or maxBytes that await dismissal, the log's readers wait, and the log keeps the rest.
	maxWrites = 4_000_000
	maxBytes  = 512 << 20
	// pageWrites and pageBytes end a page of the list. Bytes are counted as stored.
	pageWrites = 16384
	pageBytes  = 1 << 20
	// batchesPerRead bounds one read of the store.
	batchesPerRead = 256
	// The history gets an event for new writes once in announceInterval.
	announceInterval = time.Minute
)

// Record is the foreign writes of the latest migration.
type Record struct {
	term *duty.Term
	lock chansync.Lock
	// held is nil until it has been read from the store, and after a write whose outcome is unknown.
	held      *held
	announced time.Time
	// counted is what held last had.
	counted atomic.Pointer[count]
	// searched has, for each stream, how far CatchUp has read under the present orders.
	searched sync.Map
}

type count struct {
	migration string
	writes    int64
}

// held is what the store holds for one migration.
type held struct {
	records.Dismissal
	known map[uint64]struct{}
	// open has the batches that await dismissal, in order.
	open          []records.ForeignBatch
	writes, bytes int64
}

func (h *held) add(batch records.ForeignBatch) {
	for _, id := range batch.IDs {
		h.known[id] = struct{}{}
	}
	if batch.Name > h.Through {
		h.open, h.writes, h.bytes = append(h.open, batch), h.writes+int64(batch.Writes()), h.bytes+int64(batch.Bytes)
	}
}

// identify knows a write by its place in its history, since another plan reads it with other columns. Failing that, it goes by the text.
func (h *held) identify(w plan.ForeignWrite) (id uint64, known bool, _ error) {
	stamp := w.Stamp
	w.Stamp = 0
	text, err := json.Marshal(w)
	ids := []uint64{xxh3.Hash(text)}
	if stamp != 0 && w.Part == 0 && (w.Op != plan.ForeignMisfit || w.Values != nil) {
		at := func(index uint32, misfit bool) uint64 {
			return xxh3.HashString(fmt.Sprintln(w.Side, w.Stream, stamp, w.Position.Commit, index, misfit))
		}
		misfit := w.Op == plan.ForeignMisfit
		ids = []uint64{at(w.Position.Index, misfit), at(w.Position.Index, !misfit), ids[0]}
		if w.Op == plan.ForeignDelete { // A misfit that changes a key also stands for the delete just before it.
			ids = append(ids, at(w.Position.Index+1, true))
		}
	}
	return ids[0], slices.ContainsFunc(ids, func(id uint64) bool { _, has := h.known[id]; return has }), err
}

// New returns the record that a term goes on with.
func New(term *duty.Term) *Record { return &Record{term: term, lock: chansync.NewLock()} }

// with runs do alone, on what the store holds for the latest migration.
func (r *Record) with(ctx context.Context, do func(*held) error) (err error) {
	if err := r.lock.Acquire(ctx); err != nil {
		return err
	}
	defer r.lock.Release()
	if migration := r.term.Latest().Migration; r.held == nil || r.held.Migration != migration {
		if r.held, err = r.load(ctx, migration); err != nil {
			return err
		}
	}
	h := r.held
	defer func() { r.counted.Store(&count{h.Migration, h.writes}) }()
	return do(h)
}

// load also removes what earlier migrations left, once their undismissed writes are among the kept rows.
func (r *Record) load(ctx context.Context, migration string) (*held, error) {
	dismissal, err := r.term.Dismissal(ctx)
	dismissed := dismissal.Through
	if dismissal.Migration != migration {
		dismissal = records.Dismissal{Migration: migration}
	}
	h, earlier, shut := &held{Dismissal: dismissal, known: map[uint64]struct{}{}}, "", false
	for after, more := "", true; more && err == nil; {
		var batches []records.ForeignBatch
		batches, err = r.term.ForeignBatches(ctx, after, batchesPerRead)
		for _, batch := range batches {
			if after = batch.Name; batch.Migration == migration {
				h.add(batch)
			} else if len(h.known) == 0 && !shut {
				if batch.Name > dismissed && err == nil {
					err = r.keep(ctx, batch)
				}
				if shut = errors.Is(err, transport.ErrOtherKey); shut {
					err = nil // They stay where they are, for a control node that has their key.
				} else {
					earlier = batch.Name
				}
			}
		}
		more = len(batches) == batchesPerRead
	}
	if err == nil && earlier != "" {
		err = r.term.ForgetForeign(ctx, earlier)
	}
	if err != nil {
		return nil, err
	}
	return h, nil
}

func (r *Record) keep(ctx context.Context, batch records.ForeignBatch) error {
	writes, err := r.term.ForeignWrites(ctx, batch)
	if err != nil {
		return err
	}
	writes = slices.DeleteFunc(writes, func(w plan.ForeignWrite) bool { return w.Op == plan.ForeignGap })
	if len(writes) == 0 {
		return nil
	}
	rows := make([]api.KeptRow, len(writes))
	for i, w := range writes {
		rows[i] = api.KeptRow{Time: w.Time, Side: w.Side, Table: w.Table, Key: w.Key, Values: w.Values, Piece: w.Piece, Detail: strings.TrimSpace(fmt.Sprintf("a foreign %s of an earlier migration %s", w.Op, w.Detail))}
	}
	_, err = r.term.AddKept(ctx, rows)
	return err
}

// Add records the writes that are new, unless the report is outdated.
func (r *Record) Add(ctx context.Context, report api.ForeignReport) (outdated bool, err error) {
	// A report is of one stream.
	unfenced := len(report.Writes) > 0 && report.Writes[0].Side != r.term.Latest().Live && r.unfenced(ctx, report.Writes[0].Stream)
	err = r.with(ctx, func(h *held) error {
		// A watch that has yet to hear of a switch takes the application's first writes for foreign.
		state, err := r.term.Refresh(ctx)
		if err != nil {
			return err
		}
		if report.Migration != h.Migration || report.Migration != state.Migration || report.Epoch != state.Epoch {
			outdated = true
			return nil
		}
		batch, fresh := records.ForeignBatch{Migration: h.Migration}, []plan.ForeignWrite(nil)
		for _, write := range withoutOwnDrops(state.State, report.Writes) {
			id, known, err := h.identify(write)
			if err != nil {
				return err
			}
			if !known {
				write.Time, write.Stamp, write.Unfenced = time.Now().UTC(), 0, unfenced && write.Op != plan.ForeignGap
				if !write.Counts() {
					batch.Uncounted++
				}
				batch.IDs, fresh = append(batch.IDs, id), append(fresh, write)
			}
		}
		if len(fresh) == 0 {
			return nil
		}
		if h.writes >= maxWrites || h.bytes >= maxBytes {
			return fmt.Errorf("the record is full, with %s; stop whoever makes them, then run `tidemark dismiss`", human.Plural(h.writes, "foreign write"))
		}
		if batch, err = r.term.AddForeign(ctx, batch, fresh); err != nil {
			r.held = nil
			return err
		}
		if h.add(batch); batch.Writes() > 0 && time.Since(r.announced) > announceInterval {
			latest := fresh[len(fresh)-1]
			r.announced, latest.Key = time.Now(), nil // the history is not sealed, and outlasts a dismissal
			r.announce(ctx, "the proof", fmt.Sprintf("%s, the latest being the %s while it was not live; list them with `tidemark verify`",
				human.Plural(h.writes, "foreign write"), latest.Brief()))
		}
		return nil
	})
	return outdated, err
}

// withoutOwnDrops leaves out the dropping of the copy, which a watch sees if it has yet to hear of an abort.
func withoutOwnDrops(state *plan.State, writes []plan.ForeignWrite) []plan.ForeignWrite {
	if !state.Over() {
		return writes
	}
	return slices.DeleteFunc(slices.Clone(writes), func(w plan.ForeignWrite) bool { return w.Op == plan.ForeignTruncate })
}

// announce adds an event to the history. The record does not depend on it.
func (r *Record) announce(ctx context.Context, by, text string) {
	_, err := r.term.Apply(ctx, migration.Noted{By: by, Text: text})
	if err != nil {
		slog.Warn("could not add an event to the history", "event", text, "error", err)
	}
}

// Count returns how many writes await dismissal.
func (r *Record) Count(ctx context.Context) (writes int64, err error) {
	err = r.with(ctx, func(h *held) error { writes = h.writes; return nil })
	return writes, err
}

// Awaiting is Count without I/O. It is known once the term has read a migration's record.
func (r *Record) Awaiting(migration string) (writes int64, known bool) {
	if last := r.counted.Load(); last != nil && last.migration == migration {
		return last.writes, true
	}
	return 0, false
}

// List implements api.ForeignWrites.
func (r *Record) List(ctx context.Context, request api.ForeignRequest) (page api.ForeignPage, err error) {
	err = r.with(ctx, func(h *held) error {
		first := slices.IndexFunc(h.open, func(b records.ForeignBatch) bool { return b.Name > request.After })
		for i, bytes := first, 0; i >= 0 && i < min(len(h.open), first+batchesPerRead) && len(page.Writes) < pageWrites && bytes < pageBytes; i++ {
			writes, err := r.term.ForeignWrites(ctx, h.open[i])
			if err != nil {
				return err
			}
			page.Writes, page.Last, bytes = append(page.Writes, writes...), h.open[i].Name, bytes+h.open[i].Bytes
		}
		return nil
	})
	return page, err
}

// Dismiss implements api.Dismiss.
func (r *Record) Dismiss(ctx context.Context, seen api.Dismissal) (api.Nothing, error) {
	return api.Nothing{}, r.with(ctx, func(h *held) error {
		next, writes := h.Dismissal, 0
		for _, batch := range h.open {
			if batch.Name <= seen.Through {
				next.Through, writes = batch.Name, writes+batch.Writes()
			}
		}
		if next.Drift = seen.Drift; next == h.Dismissal {
			return nil
		}
		r.held, r.announced = nil, time.Time{}
		if err := r.term.Dismiss(ctx, next); err != nil {
			return err
		}
		h.writes -= int64(writes)
		r.announce(ctx, api.Operator(ctx), fmt.Sprintf("dismissed %s and %s", human.Plural(writes, "foreign write"), human.Plural(seen.DriftKeys, "mismatched key")))
		return nil
	})
}
