package mongo

import (
	"context"
	"slices"
	"sync"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/claims"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// mostWrongClaims is how many a table's record has room for.
const mostWrongClaims = 100

// wrongClaim is a stored side.WrongClaim.
type wrongClaim struct {
	ID   bson.RawValue   `bson:"id"`
	Rule string          `bson:"rule"`
	Kind side.ClaimFault `bson:"kind"`
}

func (rec *claimsRecord) wrongRows() (ids []bson.RawValue) {
	for _, w := range rec.Wrong {
		ids = append(ids, w.ID)
	}
	return ids
}

// CheckClaims implements side.Claimer.
func (s *Side) CheckClaims(ctx context.Context, t *record.Table, rows int, afresh bool) (side.Claims, error) {
	c := s.collectionOf(t)
	rec, err := s.readClaims(ctx, c)
	if err != nil {
		return side.Claims{}, err
	} else if !rec.Filled {
		return rec.standing(c, 0), nil
	}
	if afresh || rec.Pass.Attempt != rec.view.Attempt {
		rec.Pass = claimsPass{}
	}
	if err := s.checkWrongAgain(ctx, c, rec); err != nil {
		return side.Claims{}, err
	}
	if rows, err = s.advance(ctx, c, rec, rows, s.checkerFor(c, rec)); err != nil {
		return side.Claims{}, err
	}
	if len(rec.Pass.Rest) == 0 {
		rec.Checked, rec.Pass = rec.Pass, claimsPass{}
	}
	return rec.standing(c, rows), s.saveClaims(ctx, c, rec)
}

// checkWrongAgain leaves on record only what is still wrong.
func (s *Side) checkWrongAgain(ctx context.Context, c *collection, rec *claimsRecord) error {
	ids, check := rec.wrongRows(), s.checkerFor(c, rec)
	if rec.Wrong = nil; len(ids) == 0 {
		return nil
	}
	now, err := s.clock.now(ctx)
	if err != nil {
		return err
	}
	return inParallel(ctx, c.rules(), func(ctx context.Context, r *claims.Rule) error { return check(ctx, r, claims.Among(ids), now) })
}

// checkerFor returns what puts on record the rows that, in one snapshot, neither own their claims nor are listed, or have a wrong receipt.
func (s *Side) checkerFor(c *collection, rec *claimsRecord) stretchVisitor {
	var mu sync.Mutex
	note := func(r *claims.Rule, kind side.ClaimFault, ids []bson.RawValue) {
		mu.Lock()
		defer mu.Unlock()
		for _, id := range ids {
			if slices.ContainsFunc(rec.Wrong, func(w wrongClaim) bool { return w.Rule == r.Name && w.ID.Equal(id) }) {
				continue
			} else if len(rec.Wrong) == mostWrongClaims {
				rec.MoreWrong = true
				return
			}
			rec.Wrong = append(rec.Wrong, wrongClaim{id, r.Name, kind})
		}
	}
	return func(ctx context.Context, r *claims.Rule, some bson.D, commit uint64) error {
		return s.atCommit(ctx, commit, func(ctx context.Context) error {
			missing, others, err := r.Unclaimed(ctx, some, s.config.Placement.Shards)
			if err != nil {
				return err
			}
			for kind, holdings := range map[side.ClaimFault][]claims.Holding{side.ClaimMissing: missing, side.ClaimOthers: others} {
				ids, err := s.unlisted(ctx, c.Table, claims.Owners(holdings))
				if err != nil {
					return err
				}
				note(r, kind, ids)
			}
			ids, err := r.Unreceipted(ctx, some)
			note(r, side.ClaimReceipt, ids)
			return err
		})
	}
}

// unlisted returns those of some rows whose claims are not due.
func (s *Side) unlisted(ctx context.Context, t *record.Table, ids []bson.RawValue) (rest []bson.RawValue, _ error) {
	for some := range slices.Chunk(ids, claims.ListLength) {
		found, err := s.dueLists().Aggregate(ctx, bson.A{
			doc("$match", doc("_id", under(duePrefix(t)), "rows", doc("$in", some))),
			doc("$set", doc("rows", doc("$setIntersection", bson.A{"$rows", doc("$literal", some)}))),
		})
		lists, err := all[dueList](ctx, found, err)
		if err != nil {
			return nil, err
		}
		var listed []bson.RawValue
		for _, list := range lists {
			listed = append(listed, list.Rows...)
		}
		rest = append(rest, claims.Without(some, listed)...)
	}
	return rest, nil
}

// MendClaims implements side.Claimer.
func (s *Side) MendClaims(ctx context.Context, t *record.Table) (side.Claims, error) {
	c := s.collectionOf(t)
	rec, err := s.readClaims(ctx, c)
	if err != nil {
		return side.Claims{}, err
	}
	ids := rec.wrongRows()
	for i := 0; i < len(c.rules()) && len(ids) > 0 && err == nil; i++ {
		if err = s.takeClaimsOver(ctx, c, c.rules()[i], ids); err == nil {
			err = s.mendReceipts(ctx, c.rules()[i], ids)
		}
	}
	if err == nil {
		err = s.checkWrongAgain(ctx, c, rec)
	}
	if err != nil {
		return side.Claims{}, err
	}
	if rec.MoreWrong {
		rec.MoreWrong, rec.Filled, rec.Pass, rec.Checked = false, false, claimsPass{}, claimsPass{}
	}
	return rec.standing(c, len(ids)), s.saveClaims(ctx, c, rec)
}

func (s *Side) mendReceipts(ctx context.Context, r *claims.Rule, ids []bson.RawValue) error {
	var seen *view
	_, err := s.withTicket(ctx, ticketed{
		admit: func(v *view) error {
			if seen = v; v.Step == side.Live {
				return v.in(s.config.Migration)
			}
			return v.standingBy(s.config.Migration)
		},
		work: func(ctx context.Context) error { return r.Receipt(seen.bypassing(ctx), ids) },
	})
	return err
}
