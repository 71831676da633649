package replay

import (
	"context"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// EndCutOffCopies takes as they are the tables whose copy is unfinished on a side that serves, or has just served.
// Only a restore brings that about. Their indexes could otherwise not be built, and after a rollback replay would note, mark or pass over their changes for ever.
// What was staged stays in its collection.
func (s *Receiver) EndCutOffCopies(ctx context.Context, tables ...*record.Table) error {
	hasServed := func(v *store.View) error {
		if v.In(s.Config.Migration) != nil || v.Step == side.Standby || v.Step == side.Sealed {
			return store.ErrGateMoved
		}
		return nil
	}
	v, err := s.ViewOf(ctx, store.Scope{Tables: tables})
	if err != nil || hasServed(v) != nil {
		return err
	}
	tables = slices.DeleteFunc(slices.Clone(tables), func(t *record.Table) bool {
		g, gated := v.Gates[t.Name]
		return (!gated || g.Clean()) && !slices.Contains(v.Wiping, t.Name)
	})
	if len(tables) == 0 {
		return nil
	}
	err = s.RemoveMarks(ctx, tables, func(_ *record.Table, v *store.View) error { return hasServed(v) })
	if err == nil {
		_, err = s.WithTicket(ctx, store.Ticketed{Admit: hasServed, Work: func(ctx context.Context) error { return s.cleanGates(ctx, record.Names(tables)) }})
	}
	return store.IgnoringErr(err, store.ErrGateMoved)
}

func (s *Receiver) cleanGates(ctx context.Context, tables []string) error {
	var ids bson.A
	for _, name := range tables {
		ids = append(ids, s.ID("gate", name))
	}
	if _, err := s.Control.UpdateMany(ctx, store.Doc("_id", store.Doc("$in", ids)), store.Doc("$set", store.Doc("step", side.GateClean, "done", true))); err != nil {
		return err
	}
	named := store.Doc("$in", tables)
	_, err := s.Control.UpdateByID(ctx, s.WipingID(), store.Doc("$pull", store.Doc("tables", named, "lockstep", named, "staged", store.Doc("table", named))))
	return err
}
