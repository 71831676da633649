// Package records is what the control plane keeps in etcd:
//
//	state          plan.State; every decision is a compare-and-set on this key
//	plan           plan.Plan, sealed with the cluster's secret
//	progress       schedule.Progress: the lanes' checkpoints and the ranges left
//	marks          witness.Knowledge: which built-in engines are served, and how far each was seen to come
//	leader, pulse  the control node that leads, and its sign of life
//	turn/KIND      rewritten before progress, marks or drift are, which voids any earlier write
//	attendance/A   the sign of life of the control node at address A
//	numbers/M/S    numbers.Mark: how far the gateways have taken the sequence S of the migration M
//	event/N        the record of who did what, newest first
//	suspect/N      a batch of keys that await their lanes' verdict
//	drift/T\0K     the verdict on a mismatched key K of table T
//	reject/T\0K    the same, if the standby rejected the key's row
//	foreign/N      a batch of foreign writes: their ids
//	written/N/P    part P of those writes, sealed, until they are dismissed
//	dismissed      how far the operator has dismissed them, and which drift
//	kept/N         a batch of rows that were kept before they were overwritten; kept-rows/N/P has them, sealed
//	long/D/P       part P of a key that is too long for the records above, by its digest
//
// Every value but a part is one byte for the format and then JSON. Format 1 is plain, and
// format 2 is compressed with zstd.
package records

import (
	"encoding/json"
	"fmt"

	"github.com/klauspost/compress/zstd"
)

const (
	plainFormat      = 1
	compressedFormat = 2
	compressAtBytes  = 4 << 10
)

func encode(v any) ([]byte, error) {
	text, err := json.Marshal(v)
	if err != nil {
		return nil, err
	}
	if len(text) < compressAtBytes {
		return append([]byte{plainFormat}, text...), nil
	}
	return zstd.EncodeTo([]byte{compressedFormat}, text), nil
}

// decode leaves v as it is if there is no value.
func decode(key string, value []byte, v any) (err error) {
	if len(value) == 0 {
		return nil
	}
	text := value[1:]
	switch value[0] {
	case plainFormat:
	case compressedFormat:
		text, err = zstd.DecodeTo(nil, text)
	default:
		err = fmt.Errorf("it has format %d, which a later release wrote", value[0])
	}
	if err == nil {
		err = json.Unmarshal(text, v)
	}
	if err != nil {
		return fmt.Errorf("read the control record %q: %w", key, err)
	}
	return nil
}
