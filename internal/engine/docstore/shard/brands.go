package shard

import (
	"errors"

	"github.com/zeebo/xxh3"
)

// brand is what the checksum of a damaged document is left off by, once its migration has been told and no peer can mend it.
// The application is still refused the document, and the scrub passes over it until that migration ends.
func (c *control) brand() uint64 { return xxh3.HashString(c.Migration) }

// flaw returns what the checksum of a document outside the pages is off by.
func (f found) flaw(storedKey []byte) uint64 { return f.sum ^ checksum(storedKey, f.document) }

// audit returns what the collection's sum counts for a key, and whether it has damage without this brand.
func (f found) audit(storedKey []byte, brand uint64) (sum uint64, untold bool) {
	if f.vanished {
		return 0, f.brand != brand
	}
	sum, sound := f.check(storedKey)
	return sum, !sound && f.flaw(storedKey) != brand
}

func (s *Shard) unbrand(v view, collection string) (err error) {
	brand := v.control.brand()
	_, walkErr := documentSpace.whole(collection).walk(v, true, func(key, value []byte) bool {
		if f := foundIn(value); f.vanished && f.brand == brand || f.flaw(key) == brand {
			err = s.commitLocally(func(u *update) error { return u.reseal(collection, key, 0) })
		}
		return err == nil
	})
	return errors.Join(err, walkErr)
}

// reseal gives a key that is still damaged a brand. With 0, the key is served as it stands.
func (u *update) reseal(collection string, storedKey []byte, brand uint64) error {
	finder := newFinder(u.shard.db)
	old, _, err := finder.findWritten(storedKey)
	switch {
	case old.vanished && brand != 0:
		u.noteVanished(storedKey, brand)
	case old.vanished:
		hidden, err := finder.loaded.find(storedKey)
		u.note(err)
		u.removeDocument(storedKey, hidden != nil)
	case old.document != nil && old.flaw(storedKey) != 0:
		sum := checksum(storedKey, old.document) ^ brand
		u.setDocument(storedKey, sum, old.document)
		u.enrol(storedKey)
		u.tally(collection).Sum += sum - old.sum
	}
	return errors.Join(err, finder.close())
}
