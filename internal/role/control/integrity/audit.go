package integrity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"github.com/tidemark/tidemark/internal/base/knob"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	// auditStepBytes is the most of a table that one call audits.
	auditStepBytes = 4 << 20
	missesInterval = time.Second
)

// AuditKeys comes before anything that deletes from the standby what the live side seems to lack.
// It fails, and halts the table, if the live side's index would hide a row from that work.
func (g *Guard) AuditKeys(ctx context.Context, now schedule.Situation, tables []*record.Table) error {
	auditor := now.Direction.Live.As.Auditor
	if auditor == nil {
		return nil
	}
	for _, t := range tables {
		if halted, err := g.auditTable(ctx, now, auditor, t); err != nil || halted != nil {
			return cmp.Or(err, halted)
		}
	}
	return nil
}

// keepAuditing has misses audited. That takes as long as their tables are large, so only its steps have a deadline.
// The claims share the loop, since a source is audited only while they need no more than a scrub.
func (g *Guard) keepAuditing(ctx context.Context) {
	g.term.Loop(ctx, duty.Chore{What: "audit the tables in which replay missed a row", Every: missesInterval, Limit: retry.Forever, Do: g.AuditMisses}, g.keepingClaims())
}

// AuditMisses audits the standby's tables in which replay did not find a row that the log says was there.
// It fails, and halts the table, if the index is to blame.
func (g *Guard) AuditMisses(ctx context.Context, now schedule.Situation) error {
	defer knob.Span("control/integrity.AuditMisses")()
	auditor := now.Direction.Standby.As.Auditor
	if auditor == nil {
		return nil
	}
	if err := g.auditing.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("an audit is under way: %w", err)
	}
	defer g.auditing.Release(1)
	look, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	misses, err := auditor.Misses(look)
	var halts error
	for i := 0; i < len(misses) && err == nil; i++ {
		var halted error
		halted, err = g.auditMiss(ctx, now, auditor, misses[i])
		halts = errors.Join(halts, halted)
	}
	return cmp.Or(halts, err)
}

// auditMiss settles a miss. It looks for a rebuild last, since one may come in the middle of the audit.
func (g *Guard) auditMiss(ctx context.Context, now schedule.Situation, auditor side.Auditor, miss side.Miss) (halted, err error) {
	halted, err = g.auditTable(ctx, now, auditor, miss.Table)
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	if halted == nil && err == nil {
		var problem string
		if problem, err = miss.Rebuilt(ctx); problem != "" {
			halted, err = g.haltOver(ctx, now, miss.Table, problem)
		}
	}
	if err != nil {
		return nil, err
	}
	return halted, miss.Forget(ctx)
}

// auditTable halts a table whose index is damaged, and says so in halted once that is stored.
func (g *Guard) auditTable(ctx context.Context, now schedule.Situation, auditor side.Auditor, t *record.Table) (halted, err error) {
	for _, reader := range auditor.Audits() {
		damage, err := g.audit(ctx, reader, t)
		if err != nil {
			return nil, err
		} else if damage != "" {
			return g.haltOver(ctx, now, t, damage)
		}
	}
	return nil, nil
}

func (g *Guard) haltOver(ctx context.Context, now schedule.Situation, t *record.Table, damage string) (halted, err error) {
	r := migration.NewRevision()
	r.Halt[t.Name] = &plan.Halt{Cause: plan.TableUnfit, Detail: damage}
	if err = g.term.Decide(ctx, now, migration.Revised{Revision: r, Generation: g.term.Latest().Generation}); err != nil {
		return nil, err
	}
	return fmt.Errorf("table %q is halted: %s", t.Name, damage), nil
}

func (g *Guard) audit(ctx context.Context, reader side.Reader, t *record.Table) (damage string, err error) {
	for chunk := (side.Chunk{}); !chunk.Last; {
		var failure error
		err := g.governor.PaceScrub(ctx, auditStepBytes, func(pieceBytes int) int64 {
			ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
			defer cancel()
			chunk, failure = reader.Scan(ctx, side.ScanRequest{Table: t, Range: chunk.Rest, MaxBytes: pieceBytes})
			return int64(chunk.Omitted)
		})
		if err = cmp.Or(err, failure); err != nil {
			return "", err
		} else if len(chunk.Entries) > 0 {
			return chunk.Entries[0].Problem, nil
		}
	}
	return "", nil
}

// AuditDrifted is AuditKeys for the tables that have mismatched keys.
func (g *Guard) AuditDrifted(ctx context.Context, now schedule.Situation) error {
	if now.Direction.Live.As.Auditor == nil {
		return nil
	}
	var drifted []*record.Table
	for _, t := range now.Sides.Tables {
		if count, err := g.term.CountDriftOf(ctx, t.Name); err != nil {
			return err
		} else if count > 0 {
			drifted = append(drifted, t)
		}
	}
	return g.AuditKeys(ctx, now, drifted)
}
