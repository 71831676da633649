package scratch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// firstGeneration is that of a migration's first copy, which its unique indexes are named by.
const firstGeneration = 1

// Create implements rehearse.Scratch.
func (d *Database) Create(ctx context.Context) error {
	return d.shaper.CreateCollections(ctx, d.Config.Tables)
}

// Load implements rehearse.Scratch.
func (d *Database) Load(ctx context.Context, t *record.Table, entries []side.Entry) (unfit []side.Rejection, _ error) {
	c := d.CollectionOf(t)
	for len(entries) > 0 {
		count, bytes := 1, c.EstimateBytes(entries[0].Row)
		for ; count < min(len(entries), store.LoadRows); count++ {
			if bytes += c.EstimateBytes(entries[count].Row); bytes > store.LoadBytes {
				break
			}
		}
		refused, err := insert(ctx, c, entries[:count])
		if unfit, entries = append(unfit, refused...), entries[count:]; err != nil {
			return nil, err
		}
	}
	return unfit, nil
}

func insert(ctx context.Context, c *store.Collection, entries []side.Entry) ([]side.Rejection, error) {
	in, unfit := c.EncodeInsertion(entries)
	if unfit != nil {
		in.Release()
		names := (&side.RejectedError{Rows: unfit}).Names()
		in = c.InsertionOf(slices.DeleteFunc(slices.Clone(entries), func(e side.Entry) bool { return names(c.Table, e.Key) }))
	}
	defer in.Release()
	err := c.Insert(ctx, in)
	if rejected, ok := errors.AsType[*side.RejectedError](documents.AsRejection(err)); ok { // The insert has gone on past it.
		return append(unfit, rejected.Rows...), nil
	}
	return unfit, err
}

// ReadBack implements rehearse.Scratch.
func (d *Database) ReadBack(ctx context.Context, t *record.Table, keys []record.Key) error {
	if len(keys) == 0 {
		return nil
	}
	var arena documents.Arena
	c := d.CollectionOf(t)
	decode := func(_ record.Key, document bson.Raw) { arena.Decode(c.Collection, document, nil) }
	if complete, err := c.FindSpan(ctx, keys, 2*len(keys), nil, decode); complete || err != nil {
		return err
	}
	return c.FindKeys(ctx, keys, nil, decode)
}

// Visit implements rehearse.Scratch. It goes by the index of _id, and so counts as no scan.
func (d *Database) Visit(ctx context.Context, t *record.Table, visit func(side.Entry)) error {
	c := d.CollectionOf(t)
	cursor, err := c.Find(ctx, store.Doc(), documents.InIDOrder(nil, nil))
	if err != nil {
		return err
	}
	defer cursor.Close(ctx)
	for cursor.Next(ctx) {
		row, err := c.Codec.AppendRow(nil, cursor.Current)
		entry := side.Entry{Row: row}
		if err != nil {
			entry = side.Unreadable(err)
		}
		entry.Key = c.Codec.AppendKey(nil, cursor.Current.Lookup("_id"))
		visit(entry)
	}
	return cursor.Err()
}

func (d *Database) build(ctx context.Context, c *store.Collection) error {
	indexes := shape.IndexPlan(c).Indexes
	if len(indexes) == 0 {
		return nil
	}
	return d.shaper.CreateInGroups(ctx, c, store.Gate{Generation: firstGeneration, Step: side.GateClean}, indexes)
}

// IndexNothing implements rehearse.Scratch.
func (d *Database) IndexNothing(ctx context.Context, t *record.Table) (time.Duration, error) {
	c, began := d.CollectionOf(t), time.Now()
	if err := d.build(ctx, c); err != nil {
		return 0, err
	}
	took := time.Since(began)
	_, err := store.Durably(ctx, d.DB, store.Doc("dropIndexes", c.Name(), "index", "*")) // which leaves those of _id and the shard key
	return took, err
}

// Index implements rehearse.Scratch.
func (d *Database) Index(ctx context.Context, t *record.Table) error {
	c := d.CollectionOf(t)
	if err := d.build(ctx, c); store.HasCode(err, store.CodeDuplicateKey) {
		return errors.New("a unique value has passed from one row to another while the sample was read; try again, or from a copy of the source at rest")
	} else if err != nil || len(c.Rules()) == 0 {
		return err
	}
	catalog, err := d.shaper.Catalog(ctx)
	if err != nil {
		return err
	}
	now, err := d.Clock.Now(ctx)
	if err != nil {
		return err
	}
	for _, r := range c.Rules() {
		if complete, err := r.Fill(ctx, store.Doc(), changestream.TimestampOf(now)); err != nil {
			return err
		} else if !complete {
			return fmt.Errorf("two rows of the sample hold one value under the rule %q; try again, or from a copy of the source at rest", r.Name)
		}
		if err := r.Vouch(ctx, catalog[r.Collection].Info.UUID); err != nil {
			return err
		}
	}
	return nil
}

// DocumentBytes implements rehearse.Scratch.
func (d *Database) DocumentBytes(ctx context.Context, t *record.Table) (int64, error) {
	return d.statistic(ctx, t.Collection, "storageStats", "size")
}

// statistic adds up one of a collection's figures over its shards.
func (d *Database) statistic(ctx context.Context, collection, section, field string) (int64, error) {
	found, err := d.DB.Collection(collection).Aggregate(ctx, bson.A{
		store.Doc("$collStats", store.Doc(section, store.Doc())),
		store.Doc("$group", store.Doc("_id", 0, "sum", store.Doc("$sum", "$"+section+"."+field))),
	})
	sums, err := store.All[struct{ Sum int64 }](ctx, found, err)
	if len(sums) == 0 {
		return 0, store.Ignoring(err, store.CodeNamespaceNotFound)
	}
	return sums[0].Sum, err
}

// KeepCounters implements rehearse.Scratch. They lie beside the mark, so a client that takes the target for a rehearsal finds none.
func (d *Database) KeepCounters(ctx context.Context, counters []side.Counter) error {
	stored := make([]bson.D, len(counters))
	for i, c := range counters {
		stored[i] = store.Doc("_id", "sequence "+c.Sequence, "last", c.Last, "step", c.Step)
	}
	_, err := d.DB.Collection(markCollection).InsertMany(ctx, stored)
	return err
}

// liveValidator is the one that a collection has after a cutover.
func liveValidator(c *store.Collection) (validator bson.D, title string) {
	return shape.ValidatorUnder(c, &store.State{Bypass: true}, store.RefusesUnfit, shape.LateRules{})
}

// Open implements rehearse.Scratch.
func (d *Database) Open(ctx context.Context, broken []string) ([]string, error) {
	if err := store.InParallel(ctx, d.Config.Tables, func(ctx context.Context, t *record.Table) error {
		validator, _ := liveValidator(d.CollectionOf(t))
		_, err := store.Durably(ctx, d.DB, shape.Rules(t.Collection, validator))
		return err
	}); err != nil {
		return nil, fmt.Errorf("set the validators: %w", err)
	}
	scans, err := d.countScans(ctx)
	if err == nil {
		err = d.startProfiling(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("begin to record scans: %w", err)
	}
	warnings, err := d.admit(ctx)
	if err == nil {
		_, err = d.DB.Collection(markCollection).UpdateByID(ctx, markID, store.Doc("$set", store.Doc("open", true, "broken", broken, "scans", scans)))
	}
	return warnings, err
}
