package shard

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark/tidemark/internal/engine/lsm"
)

// enrolBatchBytes bounds one step of making the roll of stored documents.
const enrolBatchBytes = 4 << 20

// An entry of the roll says that its key has a value, or that it hides a page's document.
var rolledValue, rolledHidden = []byte{1}, []byte{}

// rollCall takes the entry of the roll, or nil, for a key that has no value in Pebble, or an empty one if hides is set.
// It returns what the key holds, unless its page has the say.
func rollCall(hides bool, entry []byte) (_ found, written bool) {
	if entry == nil && !hides {
		return found{}, false
	}
	return found{vanished: !hides || entry == nil || len(entry) > 0}, true
}

// rollEntryAt returns the entry that an iterator over the roll is at, or that of the key which one over the documents is at.
func rollEntryAt(it *pebble.Iterator) []byte {
	if value := it.LazyValue(); value.Len() == 0 {
		return rolledHidden
	}
	return rolledValue
}

// enrol comes with a value that is new to Pebble.
func (u *update) enrol(storedKey []byte) { u.setRoll(storedKey, rolledValue) }

func (u *update) setRoll(storedKey, entry []byte) {
	op := u.batch.SetDeferred(len(storedKey), len(entry))
	copy(op.Key, storedKey)
	op.Key[0] = byte(rollSpace)
	copy(op.Value, entry)
	u.note(op.Finish())
}

// removeDocument removes a document, and leaves the tally to the caller.
func (u *update) removeDocument(storedKey []byte, paged bool) {
	if paged {
		u.set(storedKey, nil)
		u.setRoll(storedKey, rolledHidden)
	} else {
		u.note(errors.Join(u.batch.Delete(storedKey, nil), u.batch.Delete(rollSpace.of(storedKey), nil)))
	}
}

// noteVanished stores that a key has lost its document, with a brand or 0.
func (u *update) noteVanished(storedKey []byte, brand uint64) {
	u.set(storedKey, binary.BigEndian.AppendUint64(nil, brand))
	u.enrol(storedKey)
}

// completeRoll enrols each key that has no entry, and copies the index of pages. It is for the state of an earlier
// release, of a snapshot, and of a salvage that could not read the roll. If it is cut short, it can begin again.
func completeRoll(db *lsm.DB) (err error) {
	rolled := lsm.Stepper{}
	if rolled.Iterator, err = rollSpace.all().iterate(db); err != nil {
		return err
	}
	batch := db.NewBatch(0)
	set := func(key, value []byte) bool {
		if err = batch.Set(key, value, nil); err == nil && batch.Len() >= enrolBatchBytes {
			err = errors.Join(batch.Commit(), batch.Close())
			batch = db.NewBatch(0)
		}
		return err == nil
	}
	written, iterErr := documentSpace.all().iterate(db)
	if iterErr != nil {
		return errors.Join(iterErr, rolled.Close(), batch.Close())
	}
	for more := written.First(); more && err == nil; more = written.NextPrefix() {
		if key := rollSpace.of(written.Key()); !rolled.Has(key) {
			set(key, rollEntryAt(written))
		}
	}
	_, walkErr := pageSpace.all().walk(db, true, func(key, value []byte) bool { return err == nil && set(sparePageSpace.of(key), value) })
	if err = errors.Join(err, walkErr, written.Close(), rolled.Close()); err == nil {
		err = batch.Commit()
	}
	return errors.Join(err, batch.Close())
}

// twinIterator passes over two spaces whose keys have one shape, as if they were one.
type twinIterator struct {
	first, second *pebble.Iterator
	// inFirst and inSecond say which of them are at the key. With neither, it has ended.
	inFirst, inSecond bool
}

// iterateTwins starts at the first key of a span in either its own space or another.
func (b bounds) iterateTwins(r pebble.Reader, other space) (*twinIterator, error) {
	first, err := b.iterate(r)
	if err != nil {
		return nil, err
	}
	twin := bounds{other.of(b.lower), other.of(b.upper)}
	twin.upper[0] += b.upper[0] - b.lower[0]
	second, err := twin.iterate(r)
	if err != nil {
		return nil, errors.Join(err, first.Close())
	}
	first.First()
	second.First()
	t := &twinIterator{first: first, second: second}
	t.compare()
	return t, nil
}

func (t *twinIterator) compare() {
	t.inFirst, t.inSecond = t.first.Valid(), t.second.Valid()
	if t.inFirst && t.inSecond {
		order := bytes.Compare(t.first.Key()[1:], t.second.Key()[1:])
		t.inFirst, t.inSecond = order <= 0, order >= 0
	} else if t.first.Error() != nil || t.second.Error() != nil { // A failure must not pass for a missing twin.
		t.inFirst, t.inSecond = false, false
	}
}

func (t *twinIterator) valid() bool { return t.inFirst || t.inSecond }

// at returns an iterator that is at the key.
func (t *twinIterator) at() *pebble.Iterator {
	if t.inFirst {
		return t.first
	}
	return t.second
}

func (t *twinIterator) next() {
	if t.inFirst {
		t.first.NextPrefix() // Next would pass each old version of a hot key
	}
	if t.inSecond {
		t.second.NextPrefix()
	}
	t.compare()
}

func (t *twinIterator) close() error { return errors.Join(t.first.Close(), t.second.Close()) }
