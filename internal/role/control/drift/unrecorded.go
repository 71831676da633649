package drift

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/verify"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const unrecordedDetail = "not on record; it may only have been written since replay halted"

// listPlace is how far a list of unrecorded mismatches has got. It reads each table on the live side, and then on the standby.
type listPlace struct {
	Table   string
	Standby bool
	Rest    side.Range
}

// Unrecorded implements api.Unrecorded. Each page is one chunk's, and nothing is stored.
func (k *Keeper) Unrecorded(ctx context.Context, request api.MismatchesRequest, pace Pace) (page api.MismatchPage, _ error) {
	if halt := k.term.Latest().Halt; len(request.After) == 0 && (halt == nil || halt.Cause != plan.TooMuchDrift && halt.Cause != plan.TooManySuspects) {
		return page, nil
	}
	now, err := k.term.Running(ctx)
	if err != nil {
		return page, err
	}
	tables := record.Names(now.Sides.Tables)
	at := listPlace{Table: cmp.Or(tables...)}
	if len(request.After) > 0 {
		err = json.Unmarshal(request.After, &at)
	}
	i := slices.Index(tables, at.Table)
	if err != nil || i < 0 || now.State.Halt == nil {
		return page, cmp.Or(err, migration.ErrOvertaken)
	}
	var chunk side.Chunk
	var found []plan.Verdict
	var failure error
	err = pace(ctx, comparedBytes, func(pieceBytes int) int64 {
		sweeper := verify.Sweeper{Table: now.Sides.Tables[i], Checker: verify.Checker{Direction: now.Direction, Bytes: new(atomic.Int64)}}
		failure = duty.Outlast(ctx, func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
			defer cancel()
			chunk, found, err = sweeper.Differences(ctx, at.Standby, at.Rest, pieceBytes)
			return err
		})
		return sweeper.Bytes.Load()
	})
	if err = cmp.Or(err, failure); err == nil {
		page.Mismatches, err = k.withoutRecorded(ctx, now, found)
	}
	switch {
	case err != nil || chunk.Last && at.Standby && i+1 == len(tables):
		return page, err
	case !chunk.Last:
		at.Rest = chunk.Rest
	case at.Standby:
		at = listPlace{Table: tables[i+1]}
	default:
		at = listPlace{Table: at.Table, Standby: true}
	}
	page.Next, err = json.Marshal(at)
	return page, err
}

func (k *Keeper) withoutRecorded(ctx context.Context, now schedule.Situation, found []plan.Verdict) (mismatches []api.Mismatch, _ error) {
	suspects := make([]plan.Suspect, len(found))
	for i, v := range found {
		suspects[i] = v.Suspect
	}
	var recorded []bool
	err := withStore(ctx, func() (err error) {
		recorded, err = k.term.Drifted(ctx, suspects)
		return err
	})
	for i, v := range found {
		if v.Detail = unrecordedDetail; err == nil && !recorded[i] {
			mismatches = append(mismatches, mismatchOf(now.State, now.Sides.Table(v.Table), v))
		}
	}
	return mismatches, err
}
