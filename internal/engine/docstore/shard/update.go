package shard

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/lsm"
)

// tally is a collection's gate, and what the write path knows of its documents.
type tally struct {
	Gate             side.Gate
	Documents, Bytes int64
	// Sum is that of the documents' stored checksums.
	Sum uint64
}

func readTally(r pebble.Reader, collection string) (tally, error) {
	// The stored layout must not follow side.Gate's.
	var t struct {
		Generation       uint64
		Step             uint8
		Documents, Bytes int64
		Sum              uint64
	}
	err := getStruct(r, tallySpace.key(collection, nil), &t)
	return tally{side.Gate{Generation: t.Generation, Step: side.GateStep(t.Step)}, t.Documents, t.Bytes, t.Sum}, err
}

func (t *tally) appendTo(dst []byte) []byte {
	dst = append(binary.BigEndian.AppendUint64(dst, t.Gate.Generation), byte(t.Gate.Step))
	for _, n := range [...]uint64{uint64(t.Documents), uint64(t.Bytes), t.Sum} {
		dst = binary.BigEndian.AppendUint64(dst, n)
	}
	return dst
}

// update is one atomic change to the shard. Nothing of it shows until commit,
// not even to its own reads. Its user holds Shard.mu.
type update struct {
	shard    *Shard
	batch    *lsm.Batch
	progress progress
	control  *control
	tallies  map[string]*tally
	result   *pb.Result
	pending  pendingChanges
	// items is those of the workspace that it has stored.
	items []wire.Item
	// intending says that they were run for intents.
	intending bool
	// stamped says that the command has a stamp.
	stamped bool
	// routine says that it is no upheaval.
	routine bool
	// err is the first failure to write to the batch.
	err error
}

// newUpdate makes room for the effects of a command of so many bytes.
func (s *Shard) newUpdate(index uint64, bytes int) *update {
	u := &update{
		shard: s, batch: s.db.NewBatch(bytes + bytes/4), progress: s.progress, control: s.control.Load(),
		tallies: map[string]*tally{}, result: &pb.Result{Index: index},
	}
	u.progress.Applied = index
	return u
}

func (u *update) note(err error) {
	if u.err == nil {
		u.err = err
	}
}

func (u *update) set(key, value []byte) { u.note(u.batch.Set(key, value, nil)) }

func (u *update) setMessage(key []byte, message proto.Message) {
	value, err := proto.Marshal(message)
	u.note(err)
	u.set(key, value)
}

// setDocument stores a document, and leaves the tally and the roll to the caller.
func (u *update) setDocument(storedKey []byte, sum uint64, document []byte) {
	op := u.batch.SetDeferred(len(storedKey), checksumBytes+len(document))
	copy(op.Key, storedKey)
	binary.BigEndian.PutUint64(op.Value, sum)
	copy(op.Value[checksumBytes:], document)
	u.note(op.Finish())
}

// addDocument stores and counts a document, and leaves the roll to the caller.
func (u *update) addDocument(t *tally, storedKey, document []byte) {
	sum := checksum(storedKey, document)
	u.setDocument(storedKey, sum, document)
	t.add(sum, document)
}

func (t *tally) add(sum uint64, document []byte) {
	t.Documents, t.Bytes, t.Sum = t.Documents+1, t.Bytes+int64(len(document)), t.Sum+sum
}

// clear removes a run of keys. It writes nothing if there are none, since each
// range deletion slows reads until it has been compacted away.
func (u *update) clear(b bounds) {
	occupied, err := b.occupied(u.shard.db)
	if u.note(err); occupied {
		u.note(u.batch.DeleteRange(b.lower, b.upper, nil))
	}
}

// tally returns a collection's tally, for the caller to change.
func (u *update) tally(collection string) *tally {
	if t := u.tallies[collection]; t != nil {
		return t
	}
	t, cached := u.shard.tallies[collection]
	if !cached {
		var err error
		t, err = readTally(u.shard.db, collection)
		u.note(err)
	}
	u.tallies[collection] = &t
	return &t
}

func (u *update) discard() { _ = u.batch.Close() }

func (u *update) commit() error {
	defer u.discard()
	if u.stamped {
		u.raiseHorizon()
	}
	var value []byte
	for collection, t := range u.tallies {
		value = t.appendTo(value[:0])
		u.set(tallySpace.key(collection, nil), value)
	}
	value, err := binary.Append(value[:0], binary.BigEndian, &u.progress)
	u.note(err)
	if u.set(progressSpace.first(), value); u.err != nil {
		return u.err
	}
	u.announceEpoch()
	if u.shard.Trust != nil && u.result.Claim != nil {
		u.shard.Trust.note(u.result.Claim, u.items, u.intending)
	}
	u.shard.pending.beforeCommit(&u.pending)
	if err := u.batch.Commit(); err != nil {
		return err
	}
	u.shard.pending.afterCommit(&u.pending)
	for collection, t := range u.tallies {
		u.shard.tallies[collection] = *t
	}
	u.shard.progress = u.progress
	if u.shard.control.Store(u.control); !u.routine {
		u.shard.upheavals.Add(1)
	}
	return nil
}
