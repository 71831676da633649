package memside

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// The methods in this file act on the store from outside: past the fence, the
// hook and every constraint.

// Write stores a row, or deletes the key if row is nil, and logs that.
func (s *Store) Write(t *record.Table, key record.Key, row record.Row) {
	s.tamper(t, key, cell{Version: Version{row, Foreign}}, func(d *draft) { d.logRow(t, key, row) })
}

// Corrupt is Write with no change in the log.
func (s *Store) Corrupt(t *record.Table, key record.Key, row record.Row) {
	s.tamper(t, key, cell{Version: Version{row, Foreign}}, func(*draft) {})
}

// WriteUnfit stores something that no row can hold, and logs that.
func (s *Store) WriteUnfit(t *record.Table, key record.Key, problem string) {
	s.tamper(t, key, cell{Version: Version{Origin: Foreign}, problem: problem}, func(d *draft) {
		d.log(side.Change{Kind: side.Unfit, Table: t, Key: key, Problem: problem})
	})
}

func (s *Store) tamper(t *record.Table, key record.Key, c cell, log func(*draft)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tick()
	d := s.draft(s.shards[s.shardOf(t, key)])
	d.set(t, key, c)
	log(d)
	d.finish()
}

// Truncate empties a table, and logs that in every stream.
func (s *Store) Truncate(t *record.Table) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tick()
	for _, sh := range s.shards {
		sh.clear(t.Name, Foreign, anyCell)
		d := s.draft(sh)
		d.log(side.Change{Kind: side.Truncate, Table: t})
		d.finish()
	}
}

// AddColumn appends a column to a source's table. As in PostgreSQL, the log
// shows it only with the table's next put.
func (s *Store) AddColumn(table string, column record.Column) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tables[table] == nil {
		return fmt.Errorf("memside: there is no table %q", table)
	}
	wider := copyTable(s.tables[table])
	wider.Columns = append(wider.Columns, column)
	s.tables[table] = wider
	return nil
}

// Alter changes the definition of a source's table, which no log shows.
func (s *Store) Alter(table string, change func(*record.Table)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tables[table] = copyTable(s.tables[table])
	change(s.tables[table])
}

// Drop removes a source's table with its rows and its fence, which no log shows.
func (s *Store) Drop(table string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.tables, table)
	for _, sh := range s.shards {
		sh.clear(table, Foreign, anyCell)
		delete(sh.fenced, table)
	}
}

// KeepLog has no release trim the log, as with an oplog.
func (s *Store) KeepLog() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sh := range s.shards {
		sh.keepsLog = true
	}
}

// TrimLog drops a stream's whole log, released or not.
func (s *Store) TrimLog(stream int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shards[stream].trimmed = s.shards[stream].head()
}

// Disk is one shard at one moment. The zero Disk is empty.
type Disk struct{ shard *shard }

// Snapshot copies a shard's disk.
func (s *Store) Snapshot(shard int) Disk {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Disk{s.shards[shard].clone()}
}

// Restore restarts a shard from a disk, which ends the shard's open logs.
func (s *Store) Restore(shard int, disk Disk) {
	s.mu.Lock()
	defer s.mu.Unlock()
	old, sh := s.shards[shard], newShard(shard, s.options.Observer)
	if disk.shard != nil {
		sh = disk.shard.clone()
	}
	s.restores++
	s.shards[shard], sh.restarts = sh, append(slices.Clip(sh.restarts), restart{sh.head().Commit, s.restores})
	sh.setFence(sh.fence)
	for at := range old.cells {
		if sh.cells[at] == nil {
			sh.observer.Wrote(shard, at.table, record.Key(at.key), Version{Origin: Restored})
		}
	}
	for at, c := range sh.cells {
		sh.observer.Wrote(shard, at.table, record.Key(at.key), Version{c.Row, Restored})
	}
	s.wake()
}

// Entries returns what a scan of a whole table would, in key order.
func (s *Store) Entries(t *record.Table) []side.Entry {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.entries(t, side.Range{})
}

// History returns all that a key has held on its shard's disk, oldest first.
func (s *Store) History(t *record.Table, key record.Key) []Version {
	s.mu.Lock()
	defer s.mu.Unlock()
	var versions []Version
	for c := s.cell(t, key); c != nil && c.Origin != ""; c = c.previous {
		versions = append(versions, c.Version)
	}
	slices.Reverse(versions)
	return versions
}
