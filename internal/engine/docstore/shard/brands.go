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

func (s *Shard) unbrand(v view, collection string) (err error) {
	brand := v.control.brand()
	_, walkErr := documentSpace.whole(collection).walk(v, true, func(key, value []byte) bool {
		if foundIn(value).flaw(key) == brand {
			err = s.commitLocally(func(u *update) error { return u.reseal(collection, key, 0) })
		}
		return err == nil
	})
	return errors.Join(err, walkErr)
}
