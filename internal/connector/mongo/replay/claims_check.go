package replay

import (
	"context"
	"slices"
	"sync"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/claims"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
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
func (s *Receiver) CheckClaims(ctx context.Context, t *record.Table, rows int, afresh bool) (side.Claims, error) {
	c := s.CollectionOf(t)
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
func (s *Receiver) checkWrongAgain(ctx context.Context, c *store.Collection, rec *claimsRecord) error {
	ids, check := rec.wrongRows(), s.checkerFor(c, rec)
	if rec.Wrong = nil; len(ids) == 0 {
		return nil
	}
	now, err := s.Clock.Now(ctx)
	if err != nil {
		return err
	}
	return store.InParallel(ctx, c.Rules(), func(ctx context.Context, r *claims.Rule) error { return check(ctx, r, claims.Among(ids), now) })
}

// checkerFor returns what puts on record the rows that, in one snapshot, neither own their claims nor are listed, or have a wrong receipt.
func (s *Receiver) checkerFor(c *store.Collection, rec *claimsRecord) stretchVisitor {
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
		return s.AtCommit(ctx, commit, func(ctx context.Context) error {
			missing, others, err := r.Unclaimed(ctx, some, s.Config.Placement.Shards)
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
func (s *Receiver) unlisted(ctx context.Context, t *record.Table, ids []bson.RawValue) (rest []bson.RawValue, _ error) {
	for some := range slices.Chunk(ids, claims.ListLength) {
		found, err := s.shaper.DueLists().Aggregate(ctx, bson.A{
			store.Doc("$match", store.Doc("_id", store.Under(duePrefix(t)), "rows", store.Doc("$in", some))),
			store.Doc("$set", store.Doc("rows", store.Doc("$setIntersection", bson.A{"$rows", store.Doc("$literal", some)}))),
		})
		lists, err := store.All[dueList](ctx, found, err)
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
func (s *Receiver) MendClaims(ctx context.Context, t *record.Table) (side.Claims, error) {
	c := s.CollectionOf(t)
	rec, err := s.readClaims(ctx, c)
	if err != nil {
		return side.Claims{}, err
	}
	ids := rec.wrongRows()
	for i := 0; i < len(c.Rules()) && len(ids) > 0 && err == nil; i++ {
		if err = s.takeClaimsOver(ctx, c, c.Rules()[i], ids); err == nil {
			err = s.mendReceipts(ctx, c.Rules()[i], ids)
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

func (s *Receiver) mendReceipts(ctx context.Context, r *claims.Rule, ids []bson.RawValue) error {
	var seen *store.View
	_, err := s.WithTicket(ctx, store.Ticketed{
		Admit: func(v *store.View) error {
			if seen = v; v.Step == side.Live {
				return v.In(s.Config.Migration)
			}
			return v.StandingBy(s.Config.Migration)
		},
		Work: func(ctx context.Context) error { return r.Receipt(seen.Bypassing(ctx), ids) },
	})
	return err
}
