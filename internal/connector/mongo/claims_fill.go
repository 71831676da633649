package mongo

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
	_ side.Claimer = (*Side)(nil)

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
	view *view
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

// claimed returns the tables that have rules with claims.
func (d *database) claimed() (collections []*collection) {
	for _, c := range d.tables {
		if len(c.rules()) > 0 {
			collections = append(collections, c)
		}
	}
	return collections
}

// claimsOf names the collections of some tables' claims.
func claimsOf(collections ...*collection) (names []string) {
	for _, c := range collections {
		for _, r := range c.rules() {
			names = append(names, r.Collection)
		}
	}
	return names
}

// createClaims makes what is missing of the collections that claims need.
func (s *Side) createClaims(ctx context.Context) error {
	names, lists := claimsOf(s.claimed()...), s.dueLists().Name()
	if len(names) == 0 {
		return nil
	}
	names = append(names, lists)
	catalog, err := s.catalogOf(ctx, doc("name", doc("$in", names)))
	if err != nil {
		return err
	}
	return inParallel(ctx, names, func(ctx context.Context, name string) error {
		switch _, exists := catalog[name]; {
		case exists:
			return nil
		case !s.sharded():
			return s.createCollection(ctx, name, nil)
		case name == lists:
			return s.createCollection(ctx, name, doc("place", "hashed"))
		}
		return s.createCollection(ctx, name, doc("_id", "hashed"))
	})
}

// dropClaims drops the lists at a migration's end, and the claims too unless their tables stay.
func (s *Side) dropClaims(ctx context.Context, live bool) error {
	if !slices.ContainsFunc(s.config.Tables, func(t *record.Table) bool { return t.Claimed }) {
		return nil
	}
	names := []string{s.dueLists().Name()}
	if !live {
		names = append(names, claimsOf(s.claimed()...)...)
	}
	return inParallel(ctx, names, func(ctx context.Context, name string) error { return s.db.Collection(name).Drop(ctx) })
}

// readClaims returns a table's record. It is a new one if the table has been copied again, or a collection of its claims is another, none or emptied.
func (s *Side) readClaims(ctx context.Context, c *collection) (rec *claimsRecord, err error) {
	_, err = s.transact(ctx, forMigration, func(ctx context.Context, _ int) (err error) {
		rec = new(claimsRecord)
		if rec.view, err = s.readScope(ctx, scope{tables: []*record.Table{c.Table}}); err != nil {
			return err
		}
		return ignoringErr(s.control.FindOne(ctx, doc("_id", s.id("claims", c.Table.Name))).Decode(rec), mongo.ErrNoDocuments)
	})
	if err == nil {
		err = rec.view.in(s.config.Migration)
	}
	if err != nil {
		return nil, err
	}
	catalog, err := s.catalogOf(ctx, doc("name", doc("$in", append([]string{}, claimsOf(c)...))))
	generation := rec.view.gates[c.Table.Name].Generation
	same, present := rec.Generation == generation, []claimsCollection(nil)
	for _, name := range claimsOf(c) {
		entry, exists := catalog[name]
		same = same && slices.ContainsFunc(rec.Collections, func(was claimsCollection) bool { return was.UUID.Equal(entry.Info.UUID) })
		if exists {
			present = append(present, claimsCollection{name, entry.Info.UUID})
		}
	}
	if same && rec.Filled && err == nil {
		same, err = c.claimsAreComplete(ctx)
	}
	if !same {
		rec = &claimsRecord{Revision: rec.Revision, Generation: generation, Collections: rec.Collections, view: rec.view}
	}
	rec.Collections, rec.replaced = present, slices.DeleteFunc(rec.Collections, func(was claimsCollection) bool { return slices.Contains(claimsOf(c), was.Name) })
	return rec, err
}

func (c *collection) claimsAreComplete(ctx context.Context) (bool, error) {
	var incomplete atomic.Bool
	err := inParallel(ctx, c.rules(), func(ctx context.Context, r *claims.Rule) error {
		complete, err := r.Complete(ctx)
		incomplete.CompareAndSwap(false, !complete)
		return err
	})
	return !incomplete.Load(), err
}

// saveClaims stores a record, unless another has been since it was read. It then drops the claims of rules that the plan no longer has.
func (s *Side) saveClaims(ctx context.Context, c *collection, rec *claimsRecord) error {
	unchanged := doc("_id", s.id("claims", c.Table.Name), "revision", rec.Revision)
	rec.Revision++
	_, err := s.withTicket(ctx, ticketed{
		admit: func(v *view) error { return v.in(s.config.Migration) },
		work: func(ctx context.Context) error {
			_, err := s.control.ReplaceOne(ctx, unchanged, rec, options.Replace().SetUpsert(true))
			return err
		},
	})
	if hasCode(err, codeDuplicateKey) {
		return errClaimsOvertaken
	}
	for _, old := range rec.replaced {
		if err == nil {
			_, err = durably(ctx, s.db, doc("drop", old.Name, "collectionUUID", old.UUID))
			err = ignoring(err, codeOtherCollection)
		}
	}
	return err
}

// KeepClaims implements side.Claimer. The lists wait for the fill, which is far quicker where it meets no claim.
func (s *Side) KeepClaims(ctx context.Context, t *record.Table, rows int) (side.Claims, error) {
	c := s.collectionOf(t)
	rec, err := s.readClaims(ctx, c)
	if err != nil {
		return side.Claims{}, err
	}
	switch g := rec.view.gates[t.Name]; {
	case rec.Filled:
		step, err := s.claimDue(ctx, c)
		if err != nil {
			return side.Claims{}, err
		}
		standing := rec.standing(c, step.rows)
		standing.Behind = step.more
		return standing, s.unlist(ctx, step)
	case !g.copied() || g == gate{} && rec.view.Attempt == 0:
		return rec.standing(c, 0), nil
	case len(rec.Collections) < len(c.rules()):
		return rec.standing(c, 0), s.createClaims(ctx)
	case len(rec.Pass.Rest) == 0: // Batches that have not seen the gate list nothing.
		if err := s.barrier(ctx, abandonedAfter); err != nil {
			return side.Claims{}, err
		}
	}
	rows, err = s.advance(ctx, c, rec, rows, func(ctx context.Context, r *claims.Rule, some bson.D, commit uint64) error {
		if complete, err := r.Fill(ctx, some, changestream.TimestampOf(commit)); err != nil || complete {
			return err
		}
		now, err := s.clock.now(ctx)
		if err != nil {
			return err
		}
		return s.makeClaims(ctx, c, r, some, now)
	})
	if err != nil {
		return side.Claims{}, err
	}
	if len(rec.Pass.Rest) == 0 {
		if err := inParallel(ctx, c.rules(), func(ctx context.Context, r *claims.Rule) error {
			return r.Vouch(ctx, rec.Collections[slices.Index(c.rules(), r)].UUID)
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
func (s *Side) advance(ctx context.Context, c *collection, rec *claimsRecord, rows int, visit stretchVisitor) (_ int, err error) {
	pass := &rec.Pass
	if len(pass.Rest) == 0 {
		*pass = claimsPass{Began: time.Now(), Attempt: rec.view.Attempt}
		if pass.Rest, err = s.Split(ctx, c.Table, side.Range{}, stretchesPerShard*max(s.config.Placement.Shards, 1)); err != nil {
			return 0, err
		}
	}
	now, err := s.clock.now(ctx)
	var read atomic.Int64
	for err == nil && len(pass.Rest) > 0 && int(read.Load()) < min(rows, stretchRows) {
		width := min(max(rows/leastStretchRows, 1), len(pass.Rest))
		done := make([]bool, width)
		err = fanout.Run(ctx, width, width, func(ctx context.Context, i int) error {
			stretch := pass.Rest[i]
			chunk, err := s.Scan(ctx, side.ScanRequest{Table: c.Table, Range: stretch, KeysOnly: true, Sample: true, MaxBytes: keyBytes * min(rows/width, stretchRows)})
			if err != nil {
				return err
			}
			if pass.Rest[i], done[i] = chunk.Rest, chunk.Last; !chunk.Last {
				stretch.To = chunk.Rest.From
			}
			read.Add(int64(len(chunk.Entries)))
			some, err := between(stretch, "$gte")
			if err != nil {
				return err
			}
			return inParallel(ctx, c.rules(), func(ctx context.Context, r *claims.Rule) error { return visit(ctx, r, some, now) })
		})
		for i := width - 1; i >= 0; i-- {
			if done[i] {
				pass.Rest = slices.Delete(pass.Rest, i, i+1)
			}
		}
	}
	pass.Rows += read.Load()
	return int(read.Load()), err
}

func (rec *claimsRecord) standing(c *collection, stepRows int) side.Claims {
	standing := side.Claims{Table: c.Table.Name, Filled: rec.Filled, PassRows: rec.Pass.Rows, StepRows: stepRows, MoreWrong: rec.MoreWrong}
	if rec.Checked.Attempt == rec.view.Attempt {
		standing.Checked = rec.Checked.Began
	}
	for _, w := range rec.Wrong {
		standing.Wrong = append(standing.Wrong, side.WrongClaim{Key: c.Table.AppendKeyJSON(nil, c.Codec.AppendKey(nil, w.ID)), Rule: w.Rule, Kind: w.Kind})
	}
	return standing
}

// completeClaims fails unless every row of a sealed side owns its claims. Writes are paused, so it leaves its last lists for KeepClaims to delete.
func (s *Side) completeClaims(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, c := range s.claimed() {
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
