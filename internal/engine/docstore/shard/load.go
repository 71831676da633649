package shard

import (
	"bytes"
	"errors"
	"fmt"

	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/fields"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/lsm"
	"github.com/tidemark/tidemark/internal/side"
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
			*t = tally{}
			for _, wiped := range []space{documentSpace, markSpace, damageSpace} {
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

func (u *update) load(load *pb.Load) error {
	if err := u.control.requireStandby(); err != nil {
		return err
	}
	declared, err := u.control.migrated(load.Collection)
	if err != nil {
		return err
	}
	switch u.tally(declared.Name).Gate.Compare(side.Gate{Generation: load.Generation, Step: side.GateOpen}) {
	case 1:
		return side.ErrGateClosed
	case -1:
		return side.ErrLostData
	}
	rows, err := decodeItems(load.Items)
	if err != nil || len(rows) == 0 {
		return err
	}
	span := &pb.Span{Collection: declared.Name, From: rows[0].Key, To: successor(rows[len(rows)-1].Key)}
	for i, row := range rows {
		if i > 0 && bytes.Compare(rows[i-1].Key, row.Key) > 0 {
			return fmt.Errorf("%w: a load's keys are out of order", side.ErrInvalid)
		}
		if err := errors.Join(u.shard.place.checkKey(declared, row.Key), checkDocument(row.Body)); err != nil {
			return err
		}
	}
	documents, err := documentSpace.span(span).iterate(u.shard.db)
	if err != nil {
		return err
	}
	marks, err := markSpace.span(span).iterate(u.shard.db)
	if err != nil {
		return errors.Join(err, documents.Close())
	}
	err = u.loadRows(declared.Name, rows, &lsm.Stepper{Iterator: documents}, &lsm.Stepper{Iterator: marks})
	u.note(errors.Join(documents.Close(), marks.Close()))
	return err
}

func (u *update) loadRows(name string, rows []wire.Item, documents, marks *lsm.Stepper) error {
	t := u.tally(name)
	u.batch.Bulk = true
	storedKey, markKey, prefix := documentSpace.key(name, nil), markSpace.key(name, nil), prefixBytes(name)
	for i, row := range rows {
		storedKey, markKey = append(storedKey[:prefix], row.Key...), append(markKey[:prefix], row.Key...)
		document := row.Body
		if i > 0 && bytes.Equal(rows[i-1].Key, row.Key) || documents.Has(storedKey) {
			document = nil
		} else if marks.Has(markKey) {
			stub, err := marks.ValueAndErr()
			if err != nil {
				return err
			}
			if document = nil; len(stub) > 0 {
				if document, err = fields.Set(row.Body, stub); err != nil {
					return err
				}
			}
		}
		if document == nil {
			u.result.Discarded++
		} else {
			u.addDocument(t, storedKey, document)
		}
	}
	return nil
}
