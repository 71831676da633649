package sidetest

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

var restorePromises = []promise{{"SourceThatIsPreparedAsAStandbyIsNeverOpen", standbyIsPreparedClosed}}

func standbyIsPreparedClosed(e *env) {
	e.standsBy = func(context.Context) (bool, error) { return true, nil }
	e.prepared()
	e.fenced("a write by a gateway that has heard of no switch", e.try(e.put(1, 1)).Err)
	e.fenced("its read", e.try(e.keyOp(record.Get, 1)).Err)
	e.attempt++
	e.moveFence(side.Standby)
	e.becomeLive()
	e.execute(e.put(1, 1))
}
