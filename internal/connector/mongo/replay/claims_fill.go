package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/connector/mongo/claims"
	"github.com/tidemark/tidemark/internal/connector/mongo/read"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// A pass has stretchesPerShard stretches of the table for each shard. A step takes each at most stretchRows on, or fewer of them by leastStretchRows.
	stretchesPerShard = 2
	stretchRows       = 50_000
	leastStretchRows  = 5_000
)

var (
	errClaimsOvertaken = errors.New("another process has worked on the table's claims meanwhile")
)

// claimsRecord is the control document that says how a table's claims stand.
type claimsRecord struct {
	Revision int64 `bson:"revision"`
	// The rest holds for this generation of the table's gate, and these collections of claims.
	Generation  int64              `bson:"generation"`
	Collections []claimsCollection `bson:"collections"`
	Filled      bool               `bson:"filled"`
	// Pass is the fill, or else the check, that is under way. Checked is the latest whole check.
	Pass      claimsPass   `bson:"pass"`
	Checked   claimsPass   `bson:"checked"`
	Wrong     []wrongClaim `bson:"wrong"`
	MoreWrong bool         `bson:"moreWrong"`

	// view is the one that the record was read with.
	view *store.View
	// replaced has the collections that were on record, if it has had to begin anew.
	replaced []claimsCollection
}

type claimsCollection struct {
	Name string      `bson:"name"`
	UUID bson.Binary `bson:"uuid"`
}

// claimsPass is a pass over a table's rows.
type claimsPass struct {
	Began   time.Time `bson:"began"`
	Attempt int64     `bson:"attempt"`
	Rows    int64     `bson:"rows"`
	// Rest is empty unless it is under way.
	Rest []side.Range `bson:"rest"`
}

// DropClaims drops the lists at a migration's end, and the claims too unless their tables stay.
func (s *Receiver) DropClaims(ctx context.Context, live bool) error {
	if !slices.ContainsFunc(s.Config.Tables, func(t *record.Table) bool { return t.Claimed }) {
		return nil
	}
	names := []string{s.shaper.DueLists().Name()}
	if !live {
		names = append(names, shape.ClaimsOf(s.shaper.Claimed()...)...)
	}
	return store.InParallel(ctx, names, func(ctx context.Context, name string) error { return s.DB.Collection(name).Drop(ctx) })
}

// readClaims returns a table's record. It is a new one if the table has been copied again, or a collection of its claims is another, none or emptied.
func (s *Receiver) readClaims(ctx context.Context, c *store.Collection) (rec *claimsRecord, err error) {
	_, err = s.Transact(ctx, store.ForMigration, func(ctx context.Context, _ int) (err error) {
		rec = new(claimsRecord)
		if rec.view, err = s.ReadScope(ctx, store.Scope{Tables: []*record.Table{c.Table}}); err != nil {
			return err
		}
		return store.IgnoringErr(s.Control.FindOne(ctx, store.Doc("_id", s.ID("claims", c.Table.Name))).Decode(rec), mongo.ErrNoDocuments)
	})
	if err == nil {
		err = rec.view.In(s.Config.Migration)
	}
	if err != nil {
		return nil, err
	}
	catalog, err := s.CatalogOf(ctx, store.Doc("name", store.Doc("$in", append([]string{}, shape.ClaimsOf(c)...))))
	generation := rec.view.Gates[c.Table.Name].Generation
	same, present := rec.Generation == generation, []claimsCollection(nil)
	for _, name := range shape.ClaimsOf(c) {
		entry, exists := catalog[name]
		same = same && slices.ContainsFunc(rec.Collections, func(was claimsCollection) bool { return was.UUID.Equal(entry.Info.UUID) })
		if exists {
			present = append(present, claimsCollection{name, entry.Info.UUID})
		}
	}
	if same && rec.Filled && err == nil {
		same, err = claimsAreComplete(ctx, c)
	}
	if !same {
		rec = &claimsRecord{Revision: rec.Revision, Generation: generation, Collections: rec.Collections, view: rec.view}
	}
	rec.Collections, rec.replaced = present, slices.DeleteFunc(rec.Collections, func(was claimsCollection) bool { return slices.Contains(shape.ClaimsOf(c), was.Name) })
	return rec, err
}

func claimsAreComplete(ctx context.Context, c *store.Collection) (bool, error) {
	var incomplete atomic.Bool
	err := store.InParallel(ctx, c.Rules(), func(ctx context.Context, r *claims.Rule) error {
		complete, err := r.Complete(ctx)
		incomplete.CompareAndSwap(false, !complete)
		return err
	})
	return !incomplete.Load(), err
}

// saveClaims stores a record, unless another has been since it was read. It then drops the claims of rules that the plan no longer has.
func (s *Receiver) saveClaims(ctx context.Context, c *store.Collection, rec *claimsRecord) error {
	unchanged := store.Doc("_id", s.ID("claims", c.Table.Name), "revision", rec.Revision)
	rec.Revision++
	_, err := s.WithTicket(ctx, store.Ticketed{
		Admit: func(v *store.View) error { return v.In(s.Config.Migration) },
		Work: func(ctx context.Context) error {
			_, err := s.Control.ReplaceOne(ctx, unchanged, rec, options.Replace().SetUpsert(true))
			return err
		},
	})
	if store.HasCode(err, store.CodeDuplicateKey) {
		return errClaimsOvertaken
	}
	for _, old := range rec.replaced {
		if err == nil {
			_, err = store.Durably(ctx, s.DB, store.Doc("drop", old.Name, "collectionUUID", old.UUID))
			err = store.Ignoring(err, store.CodeOtherCollection)
		}
	}
	return err
}

// KeepClaims implements side.Claimer. The lists wait for the fill, which is far quicker where it meets no claim.
func (s *Receiver) KeepClaims(ctx context.Context, t *record.Table, rows int) (side.Claims, error) {
	c := s.CollectionOf(t)
	rec, err := s.readClaims(ctx, c)
	if err != nil {
		return side.Claims{}, err
	}
	switch g := rec.view.Gates[t.Name]; {
	case rec.Filled:
		step, err := s.claimDue(ctx, c)
		if err != nil {
			return side.Claims{}, err
		}
		standing := rec.standing(c, step.rows)
		standing.Behind = step.more
		return standing, s.unlist(ctx, step)
	case !copied(g) || g == store.Gate{} && rec.view.Attempt == 0:
		return rec.standing(c, 0), nil
	case len(rec.Collections) < len(c.Rules()):
		return rec.standing(c, 0), s.shaper.CreateClaims(ctx)
	case len(rec.Pass.Rest) == 0: // Batches that have not seen the gate list nothing.
		if err := s.Barrier(ctx, store.AbandonedAfter); err != nil {
			return side.Claims{}, err
		}
	}
	rows, err = s.advance(ctx, c, rec, rows, func(ctx context.Context, r *claims.Rule, some bson.D, commit uint64) error {
		if complete, err := r.Fill(ctx, some, changestream.TimestampOf(commit)); err != nil || complete {
			return err
		}
		now, err := s.Clock.Now(ctx)
		if err != nil {
			return err
		}
		return s.makeClaims(ctx, c, r, some, now)
	})
	if err != nil {
		return side.Claims{}, err
	}
	if len(rec.Pass.Rest) == 0 {
		if err := store.InParallel(ctx, c.Rules(), func(ctx context.Context, r *claims.Rule) error {
			return r.Vouch(ctx, rec.Collections[slices.Index(c.Rules(), r)].UUID)
		}); err != nil {
			return side.Claims{}, err
		}
		rec.Filled, rec.Pass = true, claimsPass{}
	}
	standing := rec.standing(c, rows)
	standing.Behind = rec.Filled
	return standing, s.saveClaims(ctx, c, rec)
}

// stretchVisitor is given a rule, a filter for some rows, and a commit at or after all that came before the step.
type stretchVisitor func(ctx context.Context, r *claims.Rule, some bson.D, commit uint64) error

// advance takes a record's pass about so many rows on, or begins one. It returns how many rows there were.
func (s *Receiver) advance(ctx context.Context, c *store.Collection, rec *claimsRecord, rows int, visit stretchVisitor) (_ int, err error) {
	pass := &rec.Pass
	if len(pass.Rest) == 0 {
		*pass = claimsPass{Began: time.Now(), Attempt: rec.view.Attempt}
		if pass.Rest, err = s.reader.Split(ctx, c.Table, side.Range{}, stretchesPerShard*max(s.Config.Placement.Shards, 1)); err != nil {
			return 0, err
		}
	}
	now, err := s.Clock.Now(ctx)
	var seen atomic.Int64
	for err == nil && len(pass.Rest) > 0 && int(seen.Load()) < min(rows, stretchRows) {
		width := min(max(rows/leastStretchRows, 1), len(pass.Rest))
		done := make([]bool, width)
		err = fanout.Run(ctx, width, width, func(ctx context.Context, i int) error {
			stretch := pass.Rest[i]
			chunk, err := s.reader.Scan(ctx, side.ScanRequest{Table: c.Table, Range: stretch, KeysOnly: true, Sample: true, MaxBytes: read.KeyBytes * min(rows/width, stretchRows)})
			if err != nil {
				return err
			}
			if pass.Rest[i], done[i] = chunk.Rest, chunk.Last; !chunk.Last {
				stretch.To = chunk.Rest.From
			}
			seen.Add(int64(len(chunk.Entries)))
			some, err := read.Between(stretch, "$gte")
			if err != nil {
				return err
			}
			return store.InParallel(ctx, c.Rules(), func(ctx context.Context, r *claims.Rule) error { return visit(ctx, r, some, now) })
		})
		for i := width - 1; i >= 0; i-- {
			if done[i] {
				pass.Rest = slices.Delete(pass.Rest, i, i+1)
			}
		}
	}
	pass.Rows += seen.Load()
	return int(seen.Load()), err
}

func (rec *claimsRecord) standing(c *store.Collection, stepRows int) side.Claims {
	standing := side.Claims{Table: c.Table.Name, Filled: rec.Filled, PassRows: rec.Pass.Rows, StepRows: stepRows, MoreWrong: rec.MoreWrong}
	if rec.Checked.Attempt == rec.view.Attempt {
		standing.Checked = rec.Checked.Began
	}
	for _, w := range rec.Wrong {
		standing.Wrong = append(standing.Wrong, side.WrongClaim{Key: c.Table.AppendKeyJSON(nil, c.Codec.AppendKey(nil, w.ID)), Rule: w.Rule, Kind: w.Kind})
	}
	return standing
}

// CompleteClaims fails unless every row of a sealed side owns its claims. Writes are paused, so it leaves its last lists for KeepClaims to delete.
func (s *Receiver) CompleteClaims(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, c := range s.shaper.Claimed() {
		group.Go(func() error {
			rec, err := s.readClaims(ctx, c)
			if err == nil && !rec.Filled {
				return fmt.Errorf("the claims of table %q are not filled in yet", c.Table.Name)
			}
			return err
		})
		group.Go(func() error {
			for {
				step, err := s.claimDue(ctx, c)
				if err != nil || !step.more {
					return err
				} else if err := s.unlist(ctx, step); err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}
