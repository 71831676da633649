package side

import (
	"encoding/binary"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Packer turns runs of changes into bytes and back. A spool stores those, so the layout must stay readable.
//
// A run is its count as a uvarint, and then five strings of a record.Pack for each change: a head, Key, Row, Problem and Stored.
// The head is seven signed varints: the kind and flags, the table's number, Commit, Index, Order, Txn and Stamp, each less the last change's.
type Packer struct {
	// Tables has each table under its number. Append adds to it.
	Tables  []*record.Table
	numbers map[*record.Table]uint64
}

type packedHead [7]uint64

const kindBits = 4

func flagsOf(c *Change) [4]*bool { return [...]*bool{&c.Anew, &c.Existed, &c.Inserted, &c.Reread} }

// Append adds a run.
func (p *Packer) Append(pack record.Pack, changes []Change) record.Pack {
	pack = binary.AppendUvarint(pack, uint64(len(changes)))
	var last packedHead
	var space [len(last) * binary.MaxVarintLen64]byte
	for i := range changes {
		c, packed := &changes[i], space[:0]
		head := packedHead{uint64(c.Kind), p.number(c.Table), c.Position.Commit, uint64(c.Position.Index), uint64(c.Order), c.Txn, c.Stamp}
		for bit, flag := range flagsOf(c) {
			if *flag {
				head[0] |= 1 << (kindBits + bit)
			}
		}
		for j := range head {
			packed = binary.AppendVarint(packed, int64(head[j]-last[j]))
		}
		pack, last = pack.Append(packed).Append(c.Key).Append(c.Row).Append([]byte(c.Problem)).Append([]byte(c.Stored)), head
	}
	return pack
}

func (p *Packer) number(t *record.Table) uint64 {
	number, known := p.numbers[t]
	if !known {
		if p.numbers == nil {
			p.numbers = map[*record.Table]uint64{}
		}
		number, p.Tables = uint64(len(p.Tables)), append(p.Tables, t)
		p.numbers[t] = number
	}
	return number
}

// Next returns the first run, whose keys and rows point into the pack, and the rest.
func (p *Packer) Next(pack record.Pack) (changes []Change, rest record.Pack, err error) {
	count, n := binary.Uvarint(pack)
	if n <= 0 || count > uint64(len(pack)) {
		return nil, nil, record.ErrMalformed
	}
	changes, pack = make([]Change, count), pack[n:]
	var head packedHead
	for i := range changes {
		var fields [5][]byte
		for j := range fields {
			if fields[j], pack, err = pack.Next(); err != nil {
				return nil, nil, err
			}
		}
		if !head.add(fields[0]) || head[1] >= uint64(len(p.Tables)) {
			return nil, nil, record.ErrMalformed
		}
		changes[i] = Change{
			Kind: ChangeKind(head[0] % (1 << kindBits)), Table: p.Tables[head[1]], Position: Position{Commit: head[2], Index: uint32(head[3])},
			Order: Stamp(head[4]), Txn: head[5], Stamp: head[6], Key: fields[1], Row: fields[2], Problem: string(fields[3]), Stored: string(fields[4]),
		}
		for bit, flag := range flagsOf(&changes[i]) {
			*flag = head[0]&(1<<(kindBits+bit)) != 0
		}
	}
	return changes, pack, nil
}

// add takes a head to the next, and reports whether that was well formed.
func (h *packedHead) add(differences []byte) bool {
	for i := range h {
		difference, n := binary.Varint(differences)
		if n <= 0 {
			return false
		}
		h[i], differences = h[i]+uint64(difference), differences[n:]
	}
	return true
}
