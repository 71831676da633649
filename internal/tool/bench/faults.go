package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/connector"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
)

const (
	// killFraction is how far the copy has come when workers are killed.
	killFraction = 0.4
	// maxDriftReport is the longest that drift may go unreported.
	maxDriftReport = 10 * time.Minute
)

// Kill says when workers were killed. The rows that they had loaded and not yet
// reported are loaded again, and count among the copy's discards.
type Kill struct {
	Workers         []string `json:"workers"`
	AtSeconds       float64  `json:"at_seconds"`
	AtFraction      float64  `json:"at_fraction"`
	DiscardedBefore int64    `json:"discarded_before"`
}

// killWorkers kills the workers that have the most tasks.
func (m *migration) killWorkers(status api.Status) error {
	m.usage.Read()
	m.Kill = &Kill{AtSeconds: m.elapsed(), AtFraction: status.Copy.Fraction, DiscardedBefore: status.Copy.Discarded}
	tasks := map[string]int{}
	for _, n := range status.Nodes {
		tasks[n.Name] = n.Tasks
	}
	workers := m.Local.Role(node.Worker)
	slices.SortStableFunc(workers, func(a, b *local.Node) int { return tasks[b.Name] - tasks[a.Name] })
	for _, worker := range workers[:m.Options.KillWorkers] {
		if err := worker.Kill(); err != nil {
			return err
		}
		m.Kill.Workers = append(m.Kill.Workers, worker.Name)
		m.Say("Killed %s, %.0f%% of the way through the copy.", worker.Name, 100*status.Copy.Fraction)
	}
	return nil
}

// Drift is a row that was changed on the standby, and how soon that was named.
type Drift struct {
	Side            side.Role `json:"side"`
	Table           string    `json:"table"`
	Key             string    `json:"key"`
	ReportedSeconds float64   `json:"reported_seconds"`
}

// drill makes drift, waits until its key alone is reported, and repairs it.
func (r *run) drill(ctx context.Context, standby side.Role) (*Drift, error) {
	table, key, err := r.load.Reserve()
	if err != nil {
		return nil, err
	}
	// The row's last write must not land on top of the drift.
	if _, err := api.Verify.Do(ctx, r.Control, api.VerifyRequest{}); err != nil {
		return nil, err
	}
	began := time.Now()
	if err := connector.Tamper(ctx, r.Network, r.URLs[standby], connector.Tampering{Table: table, Key: key, Set: `{"version": -1}`}); err != nil {
		return nil, fmt.Errorf("making drift: %w", err)
	}
	waitCtx, cancel := context.WithTimeout(ctx, maxDriftReport)
	defer cancel()
	status, err := r.Await(waitCtx, func(status api.Status) (bool, error) { return status.Drift > 0, nil })
	if err != nil {
		return nil, fmt.Errorf("drift in %s%s was not reported: %w", table, key, err)
	}
	// The repair below would accept any damage, and the drill has made none.
	if len(status.Damage) > 0 {
		return nil, fmt.Errorf("drift was made through the write path, and the scrub reports that %v", status.Damage[0])
	}
	page, err := api.Mismatches.Do(ctx, r.Control, api.MismatchesRequest{})
	if err != nil {
		return nil, err
	}
	if found := page.Mismatches; len(found) != 1 || found[0].Table != table || string(found[0].Key) != key {
		return nil, fmt.Errorf("drift was made in %s%s alone, and the report has %+v", table, key, found)
	}
	drift := &Drift{Side: standby, Table: table, Key: key, ReportedSeconds: time.Since(began).Seconds()}
	r.Say("Changed %s%s on the %s. The proof named it after %s. Repairing it.", table, key, standby, duration(drift.ReportedSeconds))
	// The drill knows which side is wrong. A scrub of the other would leave the drift standing for minutes.
	if _, err = api.Repair.Do(ctx, r.Control, api.RepairRequest{AcceptDamage: true}); err != nil {
		return nil, err
	}
	// Its write is on record as a foreign one, which blocks a cutover.
	foreign, err := api.ForeignWrites.Do(ctx, r.Control, api.ForeignRequest{})
	if err != nil {
		return nil, err
	} else if len(foreign.Writes) != 1 || string(foreign.Writes[0].Key) != key {
		return nil, fmt.Errorf("a foreign write was made to %s%s alone, and %d are on record", table, key, len(foreign.Writes))
	}
	_, err = api.Dismiss.Do(ctx, r.Control, api.Dismissal{Through: foreign.Last})
	return drift, err
}
