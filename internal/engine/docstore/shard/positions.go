package shard

import (
	"bytes"
	"encoding/binary"

	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/side"
)

// This is replay by a position in each row, for comparison with lane cursors.
// A stamp is a generation u64, a commit u64 and an index u32. It follows the
// document in its stored value. A deleted key keeps its stamp under 't'.
const (
	stampBytes           = 20
	tombstoneSpace space = 't'
)

func stampOf(c side.Cursor) []byte {
	be := binary.BigEndian
	return be.AppendUint32(be.AppendUint64(be.AppendUint64(nil, c.Generation), c.Position.Commit), c.Position.Index)
}

func cutStamp(stored []byte) (document, stamp []byte) {
	if end := len(stored) - stampBytes; end >= 4 && int(binary.LittleEndian.Uint32(stored)) == end {
		return stored[:end], stored[end:]
	}
	return stored, nil
}

// replayByPosition writes each key unless it has a later stamp. The lane's
// cursor is only a checkpoint, which refuses nothing.
func (u *update) replayByPosition(batch *pb.Apply) error {
	w, err := sortedWorkspace(u.control, batch.Items)
	if err != nil {
		return err
	}
	for i := range w.slots {
		w.slots[i].stamped = true
	}
	if err := fetchAll(u.shard.db, w.slots); err != nil {
		return err
	}
	lane, to := wire.Cursor(batch.To)
	stamp, marks := stampOf(to), map[*slot][]byte{}
	for i, change := range w.items {
		if s := w.slotOf[i]; bytes.Compare(s.stamp[:], stamp) <= 0 {
			copy(s.stamp[:], stamp)
			if err := u.replayOne(change, s, marks); err != nil {
				return err
			}
		}
	}
	u.store(w)
	for s, mark := range marks {
		u.set(markSpace.of(s.storedKey), mark)
	}
	stored, _, err := u.cursor(lane)
	if !to.Behind(stored) {
		u.setMessage(cursorKey(lane), batch.To)
	}
	return err
}

func (s *slot) fetchStamp(r source, old found) (err error) {
	stamp := old.stamp
	if old.document == nil {
		stamp, err = get(r, tombstoneSpace.of(s.storedKey))
	}
	copy(s.stamp[:], stamp)
	return err
}

func (u *update) storeStamped(t *tally, s *slot) {
	if s.document == nil {
		if u.set(tombstoneSpace.of(s.storedKey), s.stamp[:]); s.existed {
			u.removeDocument(s)
		}
		return
	}
	sum := checksum(s.storedKey, s.document)
	op := u.batch.SetDeferred(len(s.storedKey), checksumBytes+len(s.document)+stampBytes)
	copy(op.Key, s.storedKey)
	_ = append(append(binary.BigEndian.AppendUint64(op.Value[:0], sum), s.document...), s.stamp[:]...)
	u.note(op.Finish())
	t.add(sum, s.document)
}
