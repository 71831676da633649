package lsm

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Survey visits every key of a space that can be read, in order, and returns the
// ranges of those that cannot, without the space's byte. A range runs from one
// readable key to the next. No older version shows through it.
func (w Wreck) Survey(space byte, visit func(key, value []byte) error) (lost Ranges, err error) {
	s := surveyor{db: w.DB, upper: []byte{space + 1}, visit: visit}
	for from := []byte{space}; from != nil && err == nil; {
		if from, err = s.walk(from); from != nil {
			var next []byte
			next, err = s.resumeAfter(from)
			s.lose(from, next)
			from = next
		}
	}
	return s.lost, err
}

type surveyor struct {
	db    *pebble.DB
	upper []byte
	visit func(key, value []byte) error
	lost  Ranges
}

// lose adds a range. A nil end is that of the space.
func (s *surveyor) lose(from, to []byte) {
	r := Range{From: bytes.Clone(from[1:])}
	if to != nil {
		r.To = bytes.Clone(to[1:])
	}
	s.lost = append(s.lost, r)
}

// walk visits keys until the iterator fails, and returns the least key that it may have missed.
func (s *surveyor) walk(from []byte) (failedAt []byte, err error) {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: s.upper})
	if err != nil {
		return nil, err
	}
	next := bytes.Clone(from)
	for ok := it.First(); ok; ok = it.Next() {
		next = append(append(next[:0], it.Key()...), 0)
		// A value that lies apart from its key is lost alone, and leaves the iterator whole.
		lazy := it.LazyValue()
		value, _, err := lazy.Value(nil)
		if IsDamage(err) {
			s.lose(it.Key(), next)
			continue
		} else if err == nil {
			err = s.visit(it.Key(), value)
		}
		if err != nil {
			return nil, errors.Join(err, it.Close())
		}
	}
	if err = it.Close(); IsDamage(err) {
		return next, nil
	}
	return nil, err
}

// resumeAfter returns the first key from which a walk works again, or nil. It
// seeks ever further on, and then steps back to the damage.
func (s *surveyor) resumeAfter(failedAt []byte) ([]byte, error) {
	for _, probe := range probesAfter(failedAt) {
		first, err := s.stepBack(failedAt, probe)
		if first != nil || err != nil {
			return first, err
		}
	}
	return nil, nil
}

// probesAfter returns rising keys of the same space, each about twice as far on as the last.
func probesAfter(key []byte) (probes [][]byte) {
	const deepest = 256
	key = append(slices.Clip(key[:min(len(key), deepest)]), 0)
	for i := len(key) - 1; i > 0; i-- {
		for step := 1; int(key[i])+step <= 0xFF; step *= 2 {
			probes = append(probes, append(bytes.Clone(key[:i]), key[i]+byte(step)))
		}
	}
	return probes
}

// stepBack returns nil unless the keys from probe on can be read, and then the least key that is joined to them.
func (s *surveyor) stepBack(failedAt, probe []byte) (first []byte, err error) {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: failedAt, UpperBound: s.upper})
	if err != nil {
		return nil, err
	}
	if it.SeekGE(probe); it.Error() == nil && bytes.Compare(probe, failedAt) > 0 {
		first = probe
		for ok := it.SeekLT(probe); ok && bytes.Compare(it.Key(), failedAt) > 0; ok = it.Prev() {
			first = append(first[:0], it.Key()...)
		}
	}
	if err = it.Close(); IsDamage(err) {
		err = nil
	}
	return first, err
}
