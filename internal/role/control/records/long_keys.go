package records

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
)

// A key that no request to the store has room for is stored by itself, in parts. Its stand-in
// has its first bytes, so that it sorts much as the key does, and then its digest and length.
const (
	longPrefix   = "long/"
	longKeyBytes = 256 << 10
	headBytes    = 1 << 10
	standInMark  = "\x00long key\x00"
	standInBytes = headBytes + len(standInMark) + sha256.Size + 4
)

func isStandIn(key record.Key) bool {
	return len(key) == standInBytes && bytes.HasPrefix(key[headBytes:], []byte(standInMark))
}

func longName(standIn record.Key) string {
	return fmt.Sprintf("%s%x", longPrefix, []byte(standIn[headBytes+len(standInMark):]))
}

// shorten returns the suspect as it is stored.
func (t *Term) shorten(ctx context.Context, s plan.Suspect) (plan.Suspect, error) {
	key := s.Key
	if len(key) <= longKeyBytes && !isStandIn(key) {
		return s, nil
	}
	digest := sha256.Sum256(key)
	s.Key = binary.BigEndian.AppendUint32(slices.Concat(key[:headBytes], []byte(standInMark), digest[:]), uint32(len(key)))
	if last, err := t.store.Get(ctx, partKey(longName(s.Key), (len(key)-1)/partBytes)); err != nil || last.Revision != 0 {
		return s, err
	}
	return s, t.putParts(ctx, longName(s.Key), key)
}

// lengthen undoes shorten.
func (r *Records) lengthen(ctx context.Context, s *plan.Suspect) error {
	if !isStandIn(s.Key) {
		return nil
	}
	length := int(binary.BigEndian.Uint32(s.Key[standInBytes-4:]))
	key, err := r.getParts(ctx, longName(s.Key), length)
	if err == nil && len(key) != length {
		err = fmt.Errorf("the control record %q is incomplete", longName(s.Key))
	}
	s.Key = key
	return err
}

// cutByBytes cuts items into runs of at most so many, each of which fits one request.
func cutByBytes[T any](items []T, most int, size func(T) int) (runs [][]T) {
	for first, bytes, i := 0, 0, 0; i <= len(items); i++ {
		if i > first && (i == len(items) || i-first == most || bytes+size(items[i]) > partBytes) {
			runs, first, bytes = append(runs, items[first:i]), i, 0
		}
		if i < len(items) {
			bytes += size(items[i])
		}
	}
	return runs
}

// storedBytes is at least what a suspect takes once, as JSON or as a name.
func storedBytes(s plan.Suspect) int {
	const escaped, fixed = 6, 128
	return min(len(s.Key), longKeyBytes)*4/3 + escaped*(len(s.Table)+len(s.Only)) + fixed
}
