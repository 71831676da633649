package shard

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
)

func (u *update) moveGates(move *pb.MoveGates) error {
	if err := u.control.requireStandby(); err != nil {
		return err
	}
	if move.Step < uint32(side.GateWiped) || move.Step > uint32(side.GateClean) {
		return fmt.Errorf("%w: a gate has no step %d", side.ErrInvalid, move.Step)
	}
	to := side.Gate{Generation: move.Generation, Step: side.GateStep(move.Step)}
	for _, name := range move.Collections {
		if _, err := u.control.migrated(name); err != nil {
			return err
		}
		t := u.tally(name)
		switch {
		case t.Gate.Compare(to) >= 0:
			continue
		case to.Step == side.GateWiped:
			if t.Documents > 0 {
				u.shard.wiped.Raise()
			}
			*t = tally{}
			u.setGap(name, gap{})
			for _, wiped := range []space{documentSpace, pageSpace, sparePageSpace, rollSpace, markSpace, damageSpace} {
				u.clear(wiped.whole(name))
			}
		case t.Gate != side.Gate{Generation: to.Generation, Step: to.Step - 1}:
			return fmt.Errorf("collection %q: %w", name, side.ErrLostData)
		case to.Step == side.GateClean:
			u.clear(markSpace.whole(name))
		}
		t.Gate = to
	}
	return nil
}
