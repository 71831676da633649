package load

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/test/faults/history"
)

const (
	hotKeys    = 16
	hotPercent = 70
	recentKeys = 96
	// maxWrites is how many writes a counter's bits can tell apart.
	maxWrites = 62
	// maxOpen bounds a key's calls that are under way or of unknown outcome, and
	// with that the search for their order.
	maxOpen = 5
)

var registerKinds = []string{history.Put, history.Put, history.Insert, history.Update, history.Delete}

type usage struct{ writes, pending, unknown int }

// picker makes up ops. A hot key that is used up gives its place to another.
type picker struct {
	mu     sync.Mutex
	random *rand.Rand
	// The first keys of a table are for any call. The kept counters after them are for crossed ones.
	keys, kept int64
	used       map[history.Key]usage
	hot        [hotKeys]history.Key
	recent     []history.Key
}

func newPicker(seed uint64, keys int64) *picker {
	kept := keys / crossedOneIn
	p := &picker{random: rand.New(rand.NewPCG(seed, 1)), keys: keys - kept, kept: kept, used: map[history.Key]usage{}}
	for i := range p.hot {
		p.hot[i] = p.anyKey()
	}
	return p
}

func (p *picker) anyKey() history.Key {
	return history.Key{Table: tables[p.random.IntN(len(tables))], ID: p.random.Int64N(p.keys)}
}

// next returns an op, unless the key that it drew is busy.
func (p *picker) next() (op history.Op, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	op = history.Op{Key: p.anyKey(), Kind: history.Get}
	if p.random.IntN(100) < hotPercent {
		hot := &p.hot[p.random.IntN(hotKeys)]
		if u := p.used[*hot]; u.writes == maxWrites || u.unknown == maxOpen {
			*hot = op.Key
		} else if u.pending+u.unknown < maxOpen {
			op.Key = *hot
		}
	}
	u := p.used[op.Key]
	if u.pending+u.unknown >= maxOpen {
		return op, false
	}
	if u.pending++; u.writes < maxWrites && p.random.IntN(3) > 0 {
		op.Kind, op.Value = history.Add, 1<<u.writes
		if u.writes++; op.Table == history.Registers {
			op.Kind, op.Value = registerKinds[p.random.IntN(len(registerKinds))], int64(u.writes)
		}
		if op.Kind == history.Delete {
			op.Value = 0
		}
		p.noteWritten(op.Key)
	}
	p.used[op.Key] = u
	return op, true
}

// coldWrite returns an add to any counter or a put of any register, unless that is busy or used up.
func (p *picker) coldWrite(table string) []history.Op {
	p.mu.Lock()
	defer p.mu.Unlock()
	key := history.Key{Table: table, ID: p.random.Int64N(p.keys)}
	u := p.used[key]
	if u.pending+u.unknown > 0 || u.writes == maxWrites {
		return nil
	}
	p.used[key] = usage{writes: u.writes + 1, pending: 1}
	p.noteWritten(key)
	if table == history.Registers {
		return []history.Op{{Key: key, Kind: history.Put, Value: int64(u.writes + 1)}}
	}
	return []history.Op{{Key: key, Kind: history.Add, Value: 1 << u.writes}}
}

// get returns a read of a key, unless that is busy.
func (p *picker) get(key history.Key) []history.Op {
	p.mu.Lock()
	defer p.mu.Unlock()
	u := p.used[key]
	if u.pending++; u.pending+u.unknown > maxOpen {
		return nil
	}
	p.used[key] = u
	return []history.Op{{Key: key, Kind: history.Get}}
}

func (p *picker) noteWritten(key history.Key) {
	if !slices.Contains(p.recent, key) {
		p.recent = append(p.recent[max(0, len(p.recent)+1-recentKeys):], key)
	}
}

// pair returns gets or adds of two counters, in key order, unless one that it drew is busy or used up.
func (p *picker) pair(kind string) (ops []history.Op) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for range 2 {
		key := history.Key{Table: history.Counters, ID: p.random.Int64N(p.keys)}
		if hot := p.hot[p.random.IntN(hotKeys)]; hot.Table == history.Counters {
			key = hot
		}
		u := p.used[key]
		if u.pending+u.unknown >= maxOpen || u.writes == maxWrites || len(ops) > 0 && ops[0].Key == key {
			return nil
		}
		ops = append(ops, history.Op{Key: key, Kind: kind})
	}
	slices.SortFunc(ops, func(a, b history.Op) int { return cmp.Compare(a.ID, b.ID) })
	for i, op := range ops {
		u := p.used[op.Key]
		if u.pending++; kind == history.Add {
			ops[i].Value = 1 << u.writes
			u.writes++
			p.noteWritten(op.Key)
		}
		p.used[op.Key] = u
	}
	return ops
}

func (p *picker) finish(op history.Op) {
	p.mu.Lock()
	defer p.mu.Unlock()
	u := p.used[op.Key]
	if u.pending--; op.Outcome == history.Unknown && op.Kind != history.Get {
		u.unknown++
	}
	p.used[op.Key] = u
}

// written returns the keys of a table that were written lately.
func (p *picker) written(table string) []history.Key {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(p.recent), func(k history.Key) bool { return k.Table != table })
}
