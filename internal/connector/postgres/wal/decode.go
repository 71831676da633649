package wal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/jackc/pglogrepl"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

var errMalformed = errors.New("the server sent a malformed log message")

// decoder turns version 1 of the pgoutput protocol into batches. It does no I/O.
type decoder struct {
	source  Source
	request side.LogRequest
	layouts map[uint32]*layout
	// described is the relation of a Relation message that no row has followed yet.
	described uint32
	txn       transaction

	batch    *batch
	given    side.Position // the last batch's Through
	received pglogrepl.LSN
	// transactions counts those that have begun.
	transactions int
	arena        value.Arena
	old, new     []record.Value
}

type transaction struct {
	open bool
	id   uint32
	time uint64
	// at is the position of the present row.
	at side.Position
	// own says that it is a batch of replay.
	own bool
}

func newDecoder(source Source, request side.LogRequest) *decoder {
	d := &decoder{source: source, request: request, layouts: map[uint32]*layout{}, batch: &batch{}, given: request.After}
	d.batch.Through, d.received = request.After, resumeAt(request.After)
	return d
}

// takeBatch returns what has been decoded, or nil if that is nothing new.
func (d *decoder) takeBatch() *batch {
	b := d.batch
	if b.Through == d.given && !b.Urgent {
		return nil
	}
	d.given, d.batch = b.Through, &batch{}
	d.batch.Through, d.batch.Changes = b.Through, make([]side.Change, 0, len(b.Changes)*9/8)
	return b
}

// resume readies the decoder for messages that may repeat some that it has had.
func (d *decoder) resume() {
	d.request.After, d.txn, d.described = d.batch.Through, transaction{}, 0
}

func (d *decoder) full() bool {
	n, most := len(d.batch.incomplete), d.source.mostIncomplete
	return n >= maxIncomplete || most != nil && int64(n) >= most.Load()
}

func (d *decoder) reach(p side.Position) {
	if d.batch.Through.Before(p) {
		d.batch.Through = p
	}
}

// pass notes that the server has sent all that ends by lsn.
func (d *decoder) pass(lsn uint64) {
	if lsn > 0 && !d.txn.open {
		d.received = max(d.received, pglogrepl.LSN(lsn))
		d.reach(Before(pglogrepl.LSN(lsn)))
	}
}

// decode takes one message of the replication protocol.
func (d *decoder) decode(data []byte) error {
	m := message{rest: data}
	switch m.byte() {
	case 'k':
		d.pass(m.uint64())
	case 'w':
		m.bytes(24) // two positions and a time
		return d.decodeBare(m.rest)
	}
	return m.verdict(nil)
}

// decodeBare takes one message of pgoutput.
func (d *decoder) decodeBare(data []byte) error {
	m := message{rest: data}
	err := m.verdict(d.decodeOutput(&m))
	if err != nil && side.Classify(err) == side.Passing {
		return unreadable("", err)
	}
	return err
}

func (d *decoder) decodeOutput(m *message) error {
	switch kind := m.byte(); kind {
	case 'B':
		d.txn = transaction{open: true, at: side.Position{Commit: m.uint64(), Index: math.MaxUint32}}
		d.txn.time = m.uint64()
		d.txn.id = m.uint32()
		d.transactions++
	case 'C':
		m.bytes(9) // flags, and where the record starts
		d.txn.open = false
		d.pass(m.uint64())
	case 'R':
		d.described = m.uint32()
		d.layouts[d.described] = d.source.readLayout(d.described, d.txn.at.Commit, m)
	case 'I', 'U', 'D':
		return d.decodeRow(kind, m)
	case 'T':
		return d.decodeTruncate(m)
	case 'M':
		transactional, end := m.byte() != 0, m.uint64()
		if !transactional && m.string() == state.FencePrefix {
			d.batch.Urgent = true
			d.pass(end)
		}
	case 'O', 'Y': // an origin or a type
	default:
		return fmt.Errorf("%w, of kind %q", errMalformed, kind)
	}
	return nil
}

// nextRow moves to the next row's position, and returns its layout unless the row is to be left out.
func (d *decoder) nextRow(oid uint32) (*layout, error) {
	l := d.layouts[oid]
	if l == nil || !d.txn.open {
		return nil, errMalformed
	}
	// Before a partition's first row, the server describes its table and then the partition.
	var attached *record.Table
	if d.described != 0 && d.described != oid && l.table != nil {
		attached = cmp.Or(d.layouts[d.described].table, d.source.wholeOf(d.described))
		d.batch.partitions = append(d.batch.partitions, partition{oid, d.described, d.txn.id, load{l.table, d.txn.at.Commit}})
	}
	d.described = 0
	if d.txn.at.Index += 2; d.txn.at.Index == math.MaxUint32 {
		return nil, errors.New("a transaction changed more than 2,147,483,647 rows")
	}
	d.txn.own = d.txn.own || l.own && d.txn.at.Index == 1
	d.reach(d.txn.at)
	if d.txn.own || l.table == nil || !d.request.After.Before(d.txn.at) {
		return nil, nil
	}
	if ids := d.batch.transactions; len(ids) == 0 || ids[len(ids)-1] != d.txn.id {
		d.batch.transactions = append(d.batch.transactions, d.txn.id)
	}
	if attached != nil && attached != l.table { // its own log lacks this row, even if it is detached before anybody looks
		d.emit(d.source.layoutOf(attached, nil, ""), side.Change{Kind: side.Reshape, Table: attached, Position: d.txn.at, Problem: fmt.Sprintf("it was written as a partition of table %q", l.table.Name)})
	}
	return l, nil
}

func (d *decoder) decodeTruncate(m *message) error {
	count := m.uint32()
	m.byte() // options
	for d.described = 0; count > 0; count-- {
		l, err := d.nextRow(m.uint32())
		if err != nil {
			return err
		}
		if l != nil && l.problem != "" {
			d.emit(l, side.Change{Kind: side.Reshape, Table: l.table, Position: d.txn.at, Problem: l.problem})
		} else if l != nil {
			d.emit(l, side.Change{Kind: side.Truncate, Table: l.table, Position: d.txn.at})
		}
	}
	return nil
}

func (d *decoder) decodeRow(kind byte, m *message) error {
	l, err := d.nextRow(m.uint32())
	if l == nil {
		return err
	}
	sizeBytes := len(m.rest)
	d.old, d.new = d.old[:0], d.new[:0]
	if m.byte() != 'N' {
		d.old = m.tuple(d.old)
		if kind == 'U' {
			m.byte()
		}
	}
	if kind != 'D' {
		d.new = m.tuple(d.new)
	}
	if len(d.old)+len(d.new) == 0 && l.problem == "" {
		return errMalformed
	}
	problem := l.problem
	if problem == "" && len(d.old) > 0 && !l.hasKey(d.old) {
		problem = "a partition's replica identity does not cover the key"
	}
	if problem != "" {
		d.emit(l, side.Change{Kind: side.Reshape, Table: l.table, Position: d.txn.at, Problem: problem, Stored: l.misfitJSON(d.old, d.new)})
		return nil
	}
	return d.emitRow(l, kind == 'U', sizeBytes+4*len(l.sources))
}

// emitRow turns the old and the new tuple, either of which may be absent, into changes.
func (d *decoder) emitRow(l *layout, updated bool, sizeBytes int) error {
	deletion := side.Change{Kind: side.Delete, Table: l.table, Position: d.txn.at}
	if len(d.old) > 0 {
		old, err := l.appendRow(d.arena.Begin(128), d.old, true)
		if err != nil {
			return err
		}
		old = d.arena.Keep(old)
		if deletion.Key = d.arena.KeyOf(l.table, old); l.root != nil {
			deletion.Row = old
		}
	}
	if len(d.new) == 0 {
		d.emit(l, deletion)
		return nil
	}
	partial := false
	for i, v := range d.new {
		if v.State == record.Unchanged && i < len(d.old) && d.old[i].State == record.Present {
			d.new[i] = d.old[i]
		}
		partial = partial || d.new[i].State == record.Unchanged
	}
	row, err := l.appendRow(d.arena.Begin(sizeBytes), d.new, false)
	if err != nil {
		return err
	}
	own := len(row)
	for range len(l.table.Columns) - len(l.sources) {
		row = row.Append(record.Value{State: record.Unchanged})
	}
	row = d.arena.Keep(row)
	key := d.arena.KeyOf(l.table, row)
	moved := deletion.Key != nil && (!bytes.Equal(deletion.Key, key) || l.relinked(deletion.Row, row))
	if moved || !updated {
		clear(row[own:]) // A new row marks all its embedded ones. They may have been logged before it, or have outlived a row with its key.
	}
	if deletion.Position.Index--; moved && d.request.After.Before(deletion.Position) {
		d.emit(l, deletion)
	}
	if moved && partial && l.root == nil || slices.Contains(l.sources, notLogged) {
		d.batch.incomplete = append(d.batch.incomplete, len(d.batch.Changes))
	}
	d.emit(l, side.Change{Kind: side.Put, Table: l.table, Key: key, Row: row, Position: d.txn.at, Existed: updated && !moved, Inserted: !updated && l.root == nil})
	return nil
}

func (d *decoder) emit(l *layout, change side.Change) {
	if l.root != nil {
		change = l.onRoot(change)
	}
	change.Stamp = d.txn.time
	d.batch.Changes = append(d.batch.Changes, change)
	d.batch.sizeBytes += change.Bytes()
}
