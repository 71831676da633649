package sidetest

import (
	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/side"
)

// scrub makes one pass over every node, and returns each node's damage.
func (e *env) scrub(scrubber side.Scrubber) map[int][]side.Damage {
	e.Helper()
	damaged := map[int][]side.Damage{}
	for node := range scrubber.ScrubNodes() {
		for step, first := (side.ScrubStep{}), true; first || step.Resume != nil; first = false {
			var err error
			step, err = scrubber.Scrub(e.ctx, node, step.Resume, 16<<10)
			e.ok(err)
			if len(step.Damaged) > 0 {
				damaged[node] = append(damaged[node], step.Damaged...)
			}
		}
	}
	return damaged
}

func scrubReportsDamage(e *env) {
	e.live()
	scrubber, ok := e.side.(side.Scrubber)
	if !ok {
		e.Skip("the side is no Scrubber")
	}
	e.require(e.db.Corrupt != nil, "a Scrubber's harness must have Corrupt")
	e.fill(e.table, manyAccounts(200, 200))
	e.execute(e.keyOp(record.Delete, 5))
	e.execute(e.put(6, 6))
	for id, row := range map[int64]record.Row{7: account(7, -1, "changed"), 8: nil, 999: account(999, 0, "extra")} {
		e.require(len(e.scrub(scrubber)) == 0, "a sound side reports damage")
		e.ok(e.db.Corrupt(e.ctx, e.table, e.key(id), row))
		e.require(len(e.scrub(scrubber)) > 0, "the scrub missed damage to key %d", id)
		damaged := e.scrub(scrubber)
		e.require(len(damaged) > 0, "damage was forgotten before it was mended")
		covered := false
		for node, damages := range damaged {
			for _, damage := range damages {
				e.require(damage.Table == e.table.Name, "damage names table %q", damage.Table)
				e.ok(scrubber.Mend(e.ctx, node, damage))
				covered = covered || e.scanRanges(e.table, []side.Range{damage.Range})[string(e.key(id))] != nil
			}
		}
		e.require(covered == e.entry(id).Exists(), "no damaged range covers key %d", id)
	}
	e.require(len(e.scrub(scrubber)) == 0, "damage is reported after it was mended")
}
