// Package disk keeps one replica's log entries and its vote in files.
//
// One goroutine calls Append, Stage and Replace, and another may call Settle
// beside Stage. A Store's other methods are safe for concurrent use, and only
// Read, Trim, Terms and SaveTerms wait for the disk.
//
//	vote    "TMVOTE", version u16, self u8, replicas u8, term u64, vote u64, crc u32
//	end     "TMLEND", version u16, index u64, crc u32; in a group of one, an entry that has been durable
//	terms   "TMTERM", version u16, a u64 for each term, crc u32; in a group of three, the terms of trimmed entries
//	stamps  "TMSTMP", version u16, term u64 and stamp u64 for each term, crc u32; in a group of three
//	N.seg   a header and then records; N is the first index, in hex
//	header  "TMRLOG", version u16, salt u32, index u64 and term u64 of the entry before, crc u32
//	record  size u32, synced u64, index u64, term u64, crc of data u32, crc u32, data
//
// Numbers are little-endian, and checksums are CRC-32C. A record's last crc
// covers the fields before it and starts from the salt, so that data cannot
// pass for a record. Synced is how much of the file was durable when the record
// was written: a bad record is a torn tail unless a later one, or the end file, proves otherwise.
package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// MaxEntryBytes bounds the data of one entry.
const MaxEntryBytes = 64 << 20

const (
	// version 3 has the layout of 1 and 2. It keeps out the programs that would misread the entries' data:
	// a replica saves its vote before it takes the first entry of a term.
	version      = 3
	segmentMagic = "TMRLOG"
	headerBytes  = 32
	recordBytes  = 36
)

// Errors of reading.
var (
	ErrTrimmed = errors.New("the log has been trimmed past the index")
	ErrMissing = errors.New("the log ends before the index")
	ErrCorrupt = errors.New("the log is damaged")
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian
)

// Entry is one entry of the log.
type Entry struct {
	Index, Term uint64
	Data        []byte
}

// Mark names an entry.
type Mark struct{ Term, Index uint64 }

// Before reports whether a log that ends at m is less up to date than one that ends at n.
func (m Mark) Before(n Mark) bool { return m.Term < n.Term || m.Term == n.Term && m.Index < n.Index }

// wrap puts a magic word and the version before body, and a checksum after it.
func wrap(magic string, body []byte) []byte {
	b := append(le.AppendUint16([]byte(magic), version), body...)
	return le.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// unwrap undoes wrap for a body of a known size.
func unwrap(magic string, b []byte, bodyBytes int) ([]byte, error) {
	start := len(magic) + 2
	if len(b) < start || string(b[:len(magic)]) != magic {
		return nil, fmt.Errorf("%w: the file does not start with %s", ErrCorrupt, magic)
	}
	end := start + bodyBytes
	found := le.Uint16(b[len(magic):])
	for known := uint16(1); known <= version && len(b) == end+4; known++ {
		if known != found && le.Uint32(b[end:]) == crc32.Checksum(append(le.AppendUint16([]byte(magic), known), b[start:end]...), castagnoli) {
			return nil, fmt.Errorf("%w: its format version reads %d, and was written as %d", ErrCorrupt, found, known)
		}
	}
	if found < 1 || found > version {
		return nil, fmt.Errorf("the file has format version %d, and this build reads only versions 1 to %d", found, version)
	}
	if len(b) != end+4 || le.Uint32(b[end:]) != crc32.Checksum(b[:end], castagnoli) {
		return nil, fmt.Errorf("%w: the header fails its checksum", ErrCorrupt)
	}
	return b[start:end], nil
}

func encodeHeader(salt uint32, base Mark) []byte {
	return wrap(segmentMagic, le.AppendUint64(le.AppendUint64(le.AppendUint32(nil, salt), base.Index), base.Term))
}

func decodeHeader(b []byte) (salt uint32, base Mark, err error) {
	body, err := unwrap(segmentMagic, b, 20)
	if err != nil {
		return 0, Mark{}, err
	}
	return le.Uint32(body), Mark{Index: le.Uint64(body[4:]), Term: le.Uint64(body[12:])}, nil
}

// record is what precedes an entry's data.
type record struct {
	Mark
	size, synced int64
	dataCRC      uint32
}

func appendRecord(b []byte, salt uint32, synced int64, e Entry) []byte {
	start := len(b)
	b = le.AppendUint32(b, uint32(len(e.Data)))
	b = le.AppendUint64(b, uint64(synced))
	b = le.AppendUint64(b, e.Index)
	b = le.AppendUint64(b, e.Term)
	b = le.AppendUint32(b, crc32.Checksum(e.Data, castagnoli))
	return le.AppendUint32(b, crc32.Update(salt, castagnoli, b[start:]))
}

func decodeRecord(b []byte, salt uint32) (r record, ok bool) {
	if len(b) < recordBytes {
		return r, false
	}
	r = record{
		size:    int64(le.Uint32(b)),
		synced:  int64(le.Uint64(b[4:])),
		Mark:    Mark{Index: le.Uint64(b[12:]), Term: le.Uint64(b[20:])},
		dataCRC: le.Uint32(b[28:]),
	}
	return r, r.size <= MaxEntryBytes && r.synced >= headerBytes && le.Uint32(b[32:]) == crc32.Update(salt, castagnoli, b[:32])
}

// decodeEntry checks the whole record at the start of b, which must hold index.
func decodeEntry(b []byte, salt uint32, index uint64) (e Entry, ok bool) {
	r, ok := decodeRecord(b, salt)
	end := recordBytes + r.size
	if !ok || r.Index != index || end > int64(len(b)) {
		return e, false
	}
	data := b[recordBytes:end:end]
	return Entry{Index: index, Term: r.Term, Data: data}, crc32.Checksum(data, castagnoli) == r.dataCRC
}
