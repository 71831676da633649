package records

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/role/control/kv"
)

// Plan reads the plan, which is empty before the first start.
func (r *Records) Plan(ctx context.Context) (*plan.Plan, error) {
	item, err := r.store.Get(ctx, planKey)
	if err != nil {
		return &plan.Plan{}, err
	}
	return r.openPlan(item)
}

func (r *Records) openPlan(item kv.Item) (*plan.Plan, error) {
	if item.Revision == 0 {
		return &plan.Plan{}, nil
	}
	plain, err := r.sealer.Open(item.Value)
	if err != nil {
		return nil, fmt.Errorf("unseal the plan (every control node needs the same secret): %w", err)
	}
	var stored storedPlan
	err = decode(planKey, plain, &stored)
	return stored.upgraded(), err
}

// planText is the plan that was stored at one revision, in JSON.
type planText struct {
	lock     chansync.Lock
	revision int64
	json     []byte
}

// PlanJSON is Plan in JSON, which its callers share. Every worker and gateway asks
// at the same moment, and to decode it for each would starve the etcd in this process.
func (r *Records) PlanJSON(ctx context.Context) ([]byte, error) {
	item, err := r.store.Get(ctx, planKey)
	if err != nil {
		return nil, err
	}
	kept := &r.planText
	if err := kept.lock.Acquire(ctx); err != nil {
		return nil, err
	}
	defer kept.lock.Release()
	if kept.json != nil && kept.revision == item.Revision {
		return kept.json, nil
	}
	p, err := r.openPlan(item)
	if err != nil {
		return nil, err
	}
	kept.revision = item.Revision
	kept.json, err = json.Marshal(p)
	return kept.json, err
}
