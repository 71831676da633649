package schedule

import (
	"bytes"
	"maps"
	"slices"
)

// queue has the tasks that await a worker, in a line for each node that stores
// their rows. Line 0 has those whose node is not known.
type queue struct {
	lines []line
	count int
}

type line struct {
	tasks []*task
	bytes int64
}

func (q *queue) push(t *task, first bool) {
	for len(q.lines) <= t.line() {
		q.lines = append(q.lines, line{})
	}
	l, place := &q.lines[t.line()], 0
	if !first {
		place = len(l.tasks)
	}
	l.tasks, l.bytes = slices.Insert(l.tasks, place, t), l.bytes+t.Bytes
	q.count++
}

// pop takes a task from a queue that has any. It picks the node with the fewest
// scans running, so that none idles, and of those the one with most left, so
// that all finish together. It returns nil if that node has the most that one may.
func (q *queue) pop(running map[int]int, most int) *task {
	best := 0
	for node, l := range q.lines {
		if len(q.lines[best].tasks) == 0 ||
			best > 0 && len(l.tasks) > 0 && (running[node] < running[best] || running[node] == running[best] && l.bytes > q.lines[best].bytes) {
			best = node
		}
	}
	if best > 0 && running[best] >= most {
		return nil
	}
	l := &q.lines[best]
	t := l.tasks[0]
	l.tasks, l.bytes = l.tasks[1:], l.bytes-t.Bytes
	q.count--
	return t
}

// joinedTasks is the most tasks that are saved as one.
const joinedTasks = 16

// joined returns a copy of the tasks in which runs of placed ones that have yet
// to start are one. There may be a task for each range of each node, and the
// saved progress should grow only with the tables and the slots. A new leader
// then does not know those tasks' nodes.
func joined(tasks map[uint64]*task) map[uint64]*task {
	saved := make(map[uint64]*task, len(tasks)/joinedTasks)
	var run *task
	length := 0
	for _, id := range slices.Sorted(maps.Keys(tasks)) {
		t := tasks[id]
		waiting := t.Node > 0 && t.Claim == 0 && len(t.Parts)+len(t.Owed) == 0
		if waiting && length > 0 && length < joinedTasks && t.follows(run) {
			run.Range.To, run.Node, run.Bytes = t.Range.To, 0, run.Bytes+t.Bytes
			length++
			continue
		}
		if run, length = new(*t), 0; waiting {
			length = 1
		}
		saved[id] = run
	}
	return saved
}

// follows reports whether t does the same work as s, from where s ends.
func (t *task) follows(s *task) bool {
	return t.Job == s.Job && t.Kind == s.Kind && t.Table == s.Table && t.Side == s.Side && len(s.Range.To) > 0 && bytes.Equal(s.Range.To, t.Range.From)
}
