package integrity

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/role/control/drift"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/governor"
	"github.com/tidemark/tidemark/internal/role/control/kv/memkv"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/records"
)

const auditSeconds = 120

// slowAuditor has one miss, in a sound table that takes auditSeconds to audit.
type slowAuditor struct {
	side.Auditor
	side.Reader
	table     *record.Table
	forgotten atomic.Bool
}

func (a *slowAuditor) Audits() []side.Reader { return []side.Reader{a} }

func (a *slowAuditor) Scan(ctx context.Context, request side.ScanRequest) (side.Chunk, error) {
	from := make(record.Key, len(request.Range.From)+1)
	return side.Chunk{Rest: side.Range{From: from}, Last: len(from) == auditSeconds}, retry.Sleep(ctx, time.Second)
}

func (a *slowAuditor) Misses(context.Context) ([]side.Miss, error) {
	if a.forgotten.Load() {
		return nil, nil
	}
	return []side.Miss{{
		Table:   a.table,
		Rebuilt: func(context.Context) (string, error) { return "", nil },
		Forget:  func(context.Context) error { a.forgotten.Store(true); return nil },
	}}, nil
}

// A switch waits for the audit for seconds only, so the audit has to end by itself.
func TestALongAuditOfAMissEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, ctx := memtest.NewPair(t, memside.Options{}, memside.Options{}), t.Context()
		auditor := &slowAuditor{table: p.Table}
		connections := duty.NewConnections(records.New(&memkv.Store{}, memkv.NoSeal{}), func(ctx context.Context, config side.Config) (side.Side, error) {
			opened, err := map[string]*memside.Store{"source": p.Source, "target": p.Target}[config.URL].Open(ctx, config)
			opened.As.Auditor = auditor
			return opened, err
		})
		pulse, err := connections.Records.Pulse(ctx)
		p.Must(err)
		stored, err := connections.Records.TakeOver(ctx, pulse, "here")
		p.Must(err)
		term, err := duty.NewTerm(ctx, connections, stored)
		p.Must(err)
		file := spec.File{Source: spec.Endpoint{URL: "source"}, Target: spec.Endpoint{URL: "target"}}
		for _, event := range []migration.Event{
			migration.Started{Plan: &plan.Plan{Migration: "story", Revision: 1, File: file, Tables: []*record.Table{p.Table}}}, migration.Prepared{Migration: "story"},
		} {
			_, err := term.Apply(ctx, event)
			p.Must(err)
		}
		keeper, err := drift.New(ctx, term)
		p.Must(err)
		guard := New(term, keeper, governor.New(term))

		guard.keepAuditing(ctx)
		if time.Sleep(2 * auditSeconds * time.Second); !auditor.forgotten.Load() {
			t.Error("the miss still stands in a rollback's way")
		}
	})
}
