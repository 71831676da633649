package schedule

import "math"

// queueDebts makes tasks of what a task's run owes, once that has ended.
func (b *Board) queueDebts(t *task) {
	for _, debt := range t.Owed {
		again := t.Task
		again.Range, again.Parts = debt.Range, debt.Parts
		b.add(again)
	}
	t.Owed = nil
}

// line is a task's in its queue. A debt waits for its part of the target, and not for the node that it is read from.
func (t *task) line() int {
	if len(t.Parts) > 0 {
		return t.Parts[0] + 1
	}
	return t.Node
}

// payments is scans for the queue of debts. Taken in their order, they would keep one part busy at a time.
func (b *Board) payments() (running map[int]int, most int) {
	running = map[int]int{}
	for _, w := range b.workers {
		for _, t := range w.tasks {
			if len(t.Parts) > 0 {
				running[t.line()]++
			}
		}
	}
	return running, math.MaxInt
}
