package drift

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// This file keeps the standby's row of a mismatched key before the live side's
// replaces it. Nothing tells which of the two is right, so it may be the only copy.

const (
	// maxKeptBytes bounds the store, counted as stored.
	maxKeptBytes = 512 << 20
	// A batch ends at keptBatchBytes of JSON. A lookup aims at as much, within these counts of keys.
	keptBatchBytes               = 1 << 20
	fewestLookedUp, mostLookedUp = 16, 2048
	// maxKeptTableBytes bounds a table that is kept as a whole.
	maxKeptTableBytes  = 32 << 20
	keptBatchesPerRead = 4096
)

// ErrNoRoom says that the store of kept rows is full.
var ErrNoRoom = errors.New("there is no room for more")

// keeping is one command's keeping of rows.
type keeping struct {
	*Keeper
	now schedule.Situation
	// lenient passes over the excluded columns of a row that is about to be deleted.
	lenient bool
	// from is the side that the rows are read on.
	from side.Role
	// stranding keeps each row though it has been kept before, and each key that has none.
	stranding bool

	batches       []string
	rows          []api.KeptRow
	ids           []uint64
	bytes         int
	stored, count int64
}

// Repair has each mismatched key copied again, once the standby's row is kept. If lenient, it also copies those whose rows cannot be.
func (k *Keeper) Repair(ctx context.Context, now schedule.Situation, lenient bool) (report api.RepairReport, err error) {
	keep, err := k.beginKeeping(ctx, now, lenient)
	if err != nil {
		return report, err
	}
	report.Tried, err = k.retryAll(ctx, true, func(verdicts []plan.Verdict) ([]plan.Verdict, error) {
		durable, err := keep.all(ctx, verdicts)
		if err == nil {
			return verdicts, nil
		}
		if !errors.Is(err, ErrNoRoom) {
			durable = nil // only a full store needs headway, since a discard forgets which rows were kept
		}
		return durable, &api.Refusal{Message: "cannot repair what could not first be kept", Reasons: []string{err.Error()}}
	})
	report.Kept, report.Drift = keep.count, k.Count()
	return report, cmp.Or(err, keep.announce(ctx))
}

// KeepDrifted keeps the standby's row of each mismatched key of some tables.
func (k *Keeper) KeepDrifted(ctx context.Context, now schedule.Situation, wanted func(table string) bool) error {
	keep, err := k.beginKeeping(ctx, now, false)
	if err != nil {
		return err
	}
	err = k.eachPage(ctx, func(verdicts []plan.Verdict) error {
		_, err := keep.all(ctx, slices.DeleteFunc(verdicts, func(v plan.Verdict) bool { return !wanted(v.Table) }))
		return err
	})
	return cmp.Or(err, keep.announce(ctx))
}

// KeepTable keeps all the standby's rows of a small table, or fails having kept none.
func (k *Keeper) KeepTable(ctx context.Context, now schedule.Situation, t *record.Table) error {
	if err := k.land(ctx, now, t); err != nil {
		return err
	}
	var entries []side.Entry
	for chunk, bytes := (side.Chunk{}), 0; !chunk.Last; {
		var err error
		if chunk, err = now.Direction.Standby.Scan(ctx, side.ScanRequest{Table: t, Range: chunk.Rest, MaxBytes: keptBatchBytes, Sample: true}); err != nil {
			return err
		}
		for _, entry := range chunk.Entries {
			entries, bytes = append(entries, entry), bytes+len(entry.Key)+len(entry.Row)
		}
		if bytes > maxKeptTableBytes {
			return fmt.Errorf("they take over %s", human.Size(int64(maxKeptTableBytes)))
		}
	}
	keep, err := k.beginKeeping(ctx, now, false)
	if err == nil {
		_, err = keep.add(ctx, t, entries)
	}
	if err != nil {
		return err
	}
	return cmp.Or(keep.store(ctx), keep.announce(ctx))
}

// land has the standby's scans show a table's staged rows, or else puts on record where they are kept.
func (k *Keeper) land(ctx context.Context, now schedule.Situation, t *record.Table) error {
	kept, err := now.Direction.Standby.LandOrKeep(ctx, false, t)
	if err == nil && len(kept) > 0 {
		text := fmt.Sprintf("the rows loaded of table %q cannot be compared, and are kept in %q", t.Name, kept)
		_, err = k.term.Apply(ctx, migration.Noted{By: api.Operator(ctx), Text: text})
	}
	return err
}

func (k *Keeper) beginKeeping(ctx context.Context, now schedule.Situation, lenient bool) (*keeping, error) {
	keep := &keeping{Keeper: k, now: now, lenient: lenient, from: now.State.Live.Other()}
	for after := ""; ; {
		batches, err := k.term.KeptBatches(ctx, after, keptBatchesPerRead)
		for _, batch := range batches {
			after, keep.stored = batch.Name, keep.stored+int64(batch.Bytes)
		}
		if err != nil || len(batches) < keptBatchesPerRead {
			return keep, err
		}
	}
}

// all returns once the rows are durable. A key that the standby has refused is
// passed over: its lane goes on trying to write it, asked or not.
// With an error, it returns verdicts whose rows are durable all the same.
func (k *keeping) all(ctx context.Context, verdicts []plan.Verdict) (durable []plan.Verdict, err error) {
	var read []plan.Verdict
	byTable := map[string][]plan.Verdict{}
	for _, v := range verdicts {
		if v.Kind != plan.Missing && !v.Rejected() {
			byTable[v.Table] = append(byTable[v.Table], v)
		}
	}
	for _, t := range k.now.Sides.Tables {
		for rest, limit := byTable[t.Name], fewestLookedUp; len(rest) > 0; {
			some, before := rest[:min(len(rest), limit)], k.count
			bytes, err := k.some(ctx, t, some)
			if k.count > before { // a batch takes along all that earlier lookups left waiting
				durable = read
			}
			if err != nil {
				return durable, fmt.Errorf("table %q: %w", t.Name, err)
			}
			if read = append(read, some...); len(k.rows) == 0 {
				durable = read
			}
			rest, limit = rest[len(some):], max(fewestLookedUp, min(4*limit, mostLookedUp, keptBatchBytes*len(some)/(bytes+1)))
		}
	}
	return durable, k.store(ctx)
}

func keysOf(verdicts []plan.Verdict) []record.Key {
	keys := make([]record.Key, len(verdicts))
	for i, v := range verdicts {
		keys[i] = v.Key
	}
	return keys
}

func (k *keeping) some(ctx context.Context, t *record.Table, verdicts []plan.Verdict) (bytes int, err error) {
	entries, err := lookUp(ctx, k.now.Direction.Standby, side.LookupRequest{Table: t, Keys: keysOf(verdicts)})
	if err == nil && !k.lenient {
		err = k.refuseExcluded(ctx, t, entries)
	}
	if err != nil {
		return 0, err
	}
	return k.add(ctx, t, entries)
}

func (k *keeping) add(ctx context.Context, t *record.Table, entries []side.Entry) (bytes int, err error) {
	for _, entry := range entries {
		row := api.KeptRow{Table: t.Name, Key: t.AppendKeyJSON(nil, entry.Key), Detail: entry.Problem}
		switch {
		case entry.Row != nil:
			row.Values = t.AppendRowJSON(nil, entry.Row)
		case entry.Stored != "":
			row.Values = []byte(entry.Stored)
		case entry.Exists():
		case k.stranding:
			row.Detail = api.Deleted
		default:
			continue
		}
		size, err := k.addRow(ctx, row)
		if bytes += size; err != nil {
			return 0, err
		}
	}
	return bytes, nil
}

func (k *keeping) addRow(ctx context.Context, row api.KeptRow) (bytes int, err error) {
	row.Time, row.Name, row.Side = time.Now().UTC(), k.now.State.Name, k.from
	id := xxh3.HashString(fmt.Sprintf("%s %s %q %s %s", k.now.State.Migration, k.from, row.Table, row.Key, row.Values))
	if _, again := k.kept.Load(id); again && !k.stranding {
		return 0, nil
	}
	for piece, values := range plan.Pieces(row.Values) {
		if row.Piece, row.Values = piece, values; piece.Part == piece.Parts {
			k.ids = append(k.ids, id)
		}
		size := len(row.Key) + len(row.Values) + len(row.Detail)
		if k.rows, k.bytes, bytes = append(k.rows, row), k.bytes+size, bytes+size; k.bytes >= keptBatchBytes {
			if err := k.store(ctx); err != nil {
				return 0, err
			}
		}
	}
	return bytes, nil
}

// lookUp outlasts a failover. Its callers size their requests by the rows that they have seen, and need all of one at once.
func lookUp(ctx context.Context, s side.Side, request side.LookupRequest) (entries []side.Entry, err error) {
	request.Room = side.NewRoom(math.MaxInt)
	err = duty.Outlast(ctx, func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
		defer cancel()
		entries, _, err = s.Lookup(ctx, request)
		return err
	})
	return entries, err
}

func (k *keeping) store(ctx context.Context) error {
	if len(k.rows) == 0 {
		return nil
	}
	if k.stored >= k.keptLimit && k.rows[0].Part <= 1 { // a row that is begun is kept whole
		return fmt.Errorf("the rows kept so far take %s, and %w; save them with `tidemark kept --discard`", human.Size(k.stored), ErrNoRoom)
	}
	return withStore(ctx, func() error {
		batch, err := k.term.AddKept(ctx, k.rows)
		if err != nil {
			return err
		}
		for _, id := range k.ids {
			k.kept.Store(id, true)
		}
		k.batches = append(k.batches, batch.Name)
		k.stored, k.count, k.rows, k.ids, k.bytes = k.stored+int64(batch.Bytes), k.count+int64(len(k.ids)), nil, nil, 0
		return nil
	})
}

func (k *keeping) announce(ctx context.Context) error {
	if k.count == 0 {
		return nil
	}
	text := fmt.Sprintf("kept %s of the %s; list them with `tidemark kept`", human.Plural(k.count, "row"), k.from)
	_, err := k.term.Apply(ctx, migration.Noted{By: api.Operator(ctx), Text: text})
	return err
}

// KeptRows implements api.KeptRows.
func (k *Keeper) KeptRows(ctx context.Context, request api.KeptRequest) (page api.KeptPage, err error) {
	list := k.term.KeptBatches
	if request.Stranded {
		list = k.term.StrandedBatches
	}
	batches, err := list(ctx, request.After, 1)
	if len(batches) == 0 || err != nil {
		return page, err
	}
	page.Last = batches[0].Name
	if page.Rows, err = k.term.KeptRows(ctx, batches[0]); err == nil && request.Stranded {
		page.Torn, err = k.term.Torn(ctx, batches[0])
	}
	return page, err
}

// DiscardKept implements api.DiscardKept.
func (k *Keeper) DiscardKept(ctx context.Context, through string) (api.Nothing, error) {
	defer k.kept.Clear()
	if err := k.term.DiscardKept(ctx, through); err != nil {
		return api.Nothing{}, err
	}
	_, err := k.term.Apply(ctx, migration.Noted{By: api.Operator(ctx), Text: "discarded kept rows"})
	return api.Nothing{}, err
}
