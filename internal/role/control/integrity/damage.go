package integrity

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	damagesPerJob = 256
	// A finding names up to namedKeys keys, of up to namedKeyBytes.
	namedKeys        = 4
	namedKeyBytes    = 200
	namingTimeout    = 5 * time.Second
	findingsInterval = time.Second
)

// investigate puts damage on record, with a job that finds its keys, and waits
// for that job. The order cannot lose a finding: a node reports damage until it
// is mended, only the job mends it, and the job stays until it has compared the
// two sides as the mending left them.
func (g *Guard) investigate(ctx context.Context, now schedule.Situation, damage plan.Damage) error {
	if err := g.recordDamage(ctx, now, damage); err != nil {
		return err
	}
	return retry.Until(ctx, func() (bool, error) {
		return !slices.ContainsFunc(g.term.Latest().Jobs, func(j plan.Job) bool {
			return j.Damage != nil && j.Damage.Side == damage.Side && j.Damage.Node == damage.Node
		}), nil
	})
}

func (g *Guard) recordDamage(ctx context.Context, now schedule.Situation, damage plan.Damage) error {
	return g.term.Decide(ctx, now, migration.DamageFound{Damage: damage, Findings: findingsOf(ctx, now.Sides, damage)})
}

func findingsOf(ctx context.Context, sides *plan.Sides, damage plan.Damage) (findings []plan.Finding) {
	ctx, cancel := context.WithTimeout(ctx, namingTimeout)
	defer cancel()
	for n, part := range damage.Parts {
		i := slices.IndexFunc(findings, func(f plan.Finding) bool { return f.Table == part.Table })
		if i < 0 {
			i = len(findings)
			findings = append(findings, plan.Finding{Time: time.Now().UTC(), Side: damage.Side, Node: damage.Node, Table: part.Table, Open: true})
		}
		switch f, t := &findings[i], sides.Table(part.Table); {
		case t == nil:
		case part.Unreadable:
			f.Unreadable = cmp.Or(f.Unreadable, new(plan.Unreadable))
			describeUnreadable(ctx, sides.Side(damage.Side), t, part, f.Unreadable)
		case n < namedKeys:
			f.Keys = append(f.Keys, soleKey(ctx, sides.Side(damage.Side), t, part.Range)...)
		}
	}
	return findings
}

// describeUnreadable adds a range to u. It counts the keys of one that a replica has given back, as far as there is time.
func describeUnreadable(ctx context.Context, s side.Side, t *record.Table, part side.Damage, u *plan.Unreadable) {
	name := func(e side.Entry) string { return fmt.Sprintf("%.*s", namedKeyBytes, t.AppendKeyJSON(nil, e.Key)) }
	u.Missing = u.Missing || part.Missing
	for chunk := (side.Chunk{Rest: part.Range, Last: part.Missing}); !chunk.Last; {
		var err error
		if chunk, err = s.Scan(ctx, side.ScanRequest{Table: t, Range: chunk.Rest, MaxBytes: 4 << 20, KeysOnly: true}); err != nil {
			u.Last = "an unknown key, and more"
			return
		}
		if count := len(chunk.Entries); count > 0 {
			u.Keys, u.First, u.Last = u.Keys+int64(count), cmp.Or(u.First, name(chunk.Entries[0])), name(chunk.Entries[count-1])
		}
	}
}

// soleKey names a range's key, if it can be seen to hold just one. The damaged
// row may have been copied, and then no comparison would name it.
func soleKey(ctx context.Context, s side.Side, t *record.Table, r side.Range) []string {
	chunk, err := s.Scan(ctx, side.ScanRequest{Table: t, Range: r, MaxBytes: 64 << 10, KeysOnly: true})
	if err != nil || !chunk.Last || len(chunk.Entries) != 1 || len(chunk.Entries[0].Key) > namedKeyBytes {
		return nil
	}
	return []string{string(t.AppendKeyJSON(nil, chunk.Entries[0].Key))}
}

// Mend settles what every later read of the damaged ranges gives. A standby need
// not refuse the keys that it has lost, since no switch commits while they differ.
func Mend(ctx context.Context, now schedule.Situation, damage *plan.Damage) error {
	sides := now.Sides
	scrubber := sides.Side(damage.Side).As.Scrubber
	if scrubber == nil {
		return fmt.Errorf("the %s cannot be mended", damage.Side)
	}
	for _, part := range damage.Parts {
		if sides.Table(part.Table) == nil {
			continue
		}
		if err := scrubber.Mend(ctx, damage.Node, part); err != nil {
			return fmt.Errorf("mend node %d of the %s: %w", damage.Node, damage.Side, err)
		}
	}
	if damage.Side != now.State.Live && slices.ContainsFunc(damage.Parts, func(part side.Damage) bool { return part.Missing }) {
		return scrubber.Vouch(ctx, damage.Node)
	}
	return nil
}

// ClosingFindings is the chore that closes the scrub's findings once the sides are equal.
func (g *Guard) ClosingFindings() duty.Chore {
	return duty.Chore{What: "close the scrub's findings", Every: findingsInterval, Do: g.closeFindings}
}

// closeFindings closes the open findings once the two sides are equal.
func (g *Guard) closeFindings(ctx context.Context, now schedule.Situation) error {
	state := now.State
	if !slices.ContainsFunc(state.Findings, func(f plan.Finding) bool { return f.Open && !f.Refusing }) ||
		len(state.Jobs)+len(migration.Stops(state)) > 0 || g.drift.Count() > 0 {
		return nil
	}
	return g.term.Decide(ctx, now, migration.SidesEqual{LastJob: state.LastJob})
}

// RefuseToSpread keeps repair from writing the live side's damage over what may
// be the only good copy.
func (g *Guard) RefuseToSpread(ctx context.Context, now schedule.Situation) error {
	if err := g.scrubDrifted(ctx, now); err != nil {
		return err
	}
	now, err := g.drift.BringProofUpToDate(ctx)
	if err != nil || g.drift.Count() == 0 {
		return err
	}
	var reasons []string
	for _, finding := range now.State.LiveDamage() {
		reasons = append(reasons, finding.String())
	}
	if reasons == nil {
		return nil
	}
	live := now.State.Live
	return &api.Refusal{Reasons: reasons, Message: fmt.Sprintf(
		"the %s, which is live, is the damaged side, and the %s may hold the only good copy; write the right values to the %s, or copy its damage over with --accept-damage",
		live, live.Other(), live)}
}
