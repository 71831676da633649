package sidetest

import (
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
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
	scrubber := e.side.As.Scrubber
	if scrubber == nil {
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

// scrubKeys runs the passes over some keys, and returns each node's damage and the most that one read.
func (e *env) scrubKeys(scrubber side.Scrubber, ids ...int64) (damaged map[int][]side.Damage, mostBytes int64) {
	e.Helper()
	var keys []record.Key
	for _, id := range ids {
		keys = append(keys, e.key(id))
	}
	passes, err := scrubber.KeyPasses(e.ctx, e.table, keys)
	e.ok(err)
	damaged = map[int][]side.Damage{}
	for node, pass := range passes {
		var read int64
		for step, first := (side.ScrubStep{}), true; first || len(step.Resume) > 0; first = false {
			step, err = pass(e.ctx, step.Resume, 64<<10)
			e.ok(err)
			if read += step.Bytes; len(step.Damaged) > 0 {
				damaged[node] = append(damaged[node], step.Damaged...)
			}
		}
		mostBytes = max(mostBytes, read)
	}
	return damaged, mostBytes
}

func scrubOfKeys(e *env) {
	e.live()
	scrubber := e.side.As.Scrubber
	if scrubber == nil {
		e.Skip("the side is no Scrubber")
	}
	const rows, rowBytes = 1000, 2000
	e.fill(e.table, manyAccounts(rows, rowBytes))
	damaged, read := e.scrubKeys(scrubber, 3, 500, 990)
	e.require(len(damaged) == 0 && read > 0 && read < rows*rowBytes/20, "three sound keys gave %v, and cost a node %d bytes", damaged, read)
	damaged, _ = e.scrubKeys(scrubber, 3, 5000)
	e.require(len(damaged) == 0, "a key that never had a row gave %v", damaged)
	var all []int64
	for id := range int64(rows - 1) {
		all = append(all, id+1)
	}
	for id, row := range map[int64]record.Row{997: account(997, -1, "changed"), 998: nil, 5000: account(5000, 0, "extra")} {
		e.ok(e.db.Corrupt(e.ctx, e.table, e.key(id), row))
		for _, ids := range [][]int64{{3, 500, id}, append(all, 5000)} {
			damaged, _ = e.scrubKeys(scrubber, ids...)
			e.require(len(damaged) > 0, "the scrub of %d keys missed damage to key %d", len(ids), id)
		}
		for node, damages := range e.scrub(e.side.As.Scrubber) {
			for _, damage := range damages {
				e.ok(e.side.As.Scrubber.Mend(e.ctx, node, damage))
			}
		}
	}
}
