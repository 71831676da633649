package history

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/tidemark/tidemark/client"
)

// searchTime bounds the search for one key's order. Running out of it is a failure.
const searchTime = time.Minute

func (h *History) opsByKey() map[Key][]Op {
	byKey := map[Key][]Op{}
	for _, op := range h.Ops {
		byKey[op.Key] = append(byKey[op.Key], op)
	}
	return byKey
}

// apply returns the row after an op, or the code with which the op is refused.
func apply(row Row, op Op) (after Row, code string) {
	switch {
	case op.Kind == Get:
		return row, ""
	case op.Kind == Delete:
		return Row{}, ""
	case op.Kind == Insert && row.Exists:
		return row, client.CodeExists
	case (op.Kind == Update || op.Kind == Add) && !row.Exists:
		return row, client.CodeNotFound
	case op.Kind == Add:
		return Row{Exists: true, N: row.N + 1, Value: row.Value + op.Value}, ""
	}
	return Row{Exists: true, Value: op.Value}, ""
}

func step(state, input, _ any) (bool, any) {
	op := input.(Op)
	after, code := apply(state.(Row), op)
	switch op.Outcome {
	case Unknown:
		return true, after
	case Refused:
		return code == op.Code, after
	}
	return code == "" && after == op.Row, after
}

// linearizable gives a write of unknown outcome no end, so that it may take
// effect at any later time, or after everything else, which is never.
func linearizable(key Key, ops []Op) porcupine.CheckResult {
	var operations []porcupine.Operation
	for _, op := range ops {
		operation := porcupine.Operation{Input: op, Call: int64(op.Start), Return: int64(op.End)}
		switch {
		case op.Outcome == Unknown && op.Kind != Get:
			operation.Return = math.MaxInt64
		case op.Outcome != Done && op.Code != client.CodeExists && op.Code != client.CodeNotFound:
			continue
		}
		operations = append(operations, operation)
	}
	return porcupine.CheckOperationsTimeout(porcupine.Model{Init: func() any { return key.Initial() }, Step: step}, operations, searchTime)
}

func (h *History) checkLinearizable(complain complain) {
	for key, ops := range h.opsByKey() {
		if result := linearizable(key, ops); result != porcupine.Ok {
			complain("no order explains the %d calls on %s (%s)", len(ops), key, result)
		}
	}
}

// sighting is a row that somebody was shown.
type sighting struct {
	Key
	Row
	at time.Duration
}

func (h *History) sightings(yield func(sighting) bool) {
	for _, op := range h.Ops {
		if op.Outcome == Done && !yield(sighting{op.Key, op.Row, op.End}) {
			return
		}
	}
	for _, s := range h.Samples {
		if !yield(sighting{s.Key, s.Row, s.End}) {
			return
		}
	}
	for _, c := range h.Contents {
		for id, row := range c.Rows {
			if !yield(sighting{Key{c.Table, id}, row, c.End}) {
				return
			}
		}
	}
}

// checkCounters demands that every row be the sum of whole, distinct writes,
// and that a counter have one value for each count, on both sides.
func (h *History) checkCounters(complain complain) {
	type count struct {
		Key
		n int64
	}
	sent, values := map[Key]int64{}, map[count]int64{}
	for _, op := range h.Ops {
		sent[op.Key] |= op.Value
	}
	for s := range h.sightings {
		if s.Torn {
			complain("at %s %s was torn", s.at, s.Key)
		}
		if s.Table != Counters || !s.Exists {
			continue
		}
		if int64(bits.OnesCount64(uint64(s.Value))) != s.N || s.Value&^sent[s.Key] != 0 {
			complain("at %s %s counted %d writes and held %b, of %b sent", s.at, s.Key, s.N, s.Value, sent[s.Key])
		}
		if other, seen := values[count{s.Key, s.N}]; seen && other != s.Value {
			complain("after %d writes %s held both %b and, at %s, %b", s.N, s.Key, other, s.at, s.Value)
		}
		values[count{s.Key, s.N}] = s.Value
	}
}

func (h *History) checkRefusals(complain complain) {
	refused := map[Key][]Op{}
	for _, op := range h.Ops {
		if op.Outcome == Refused && op.Value != 0 {
			refused[op.Key] = append(refused[op.Key], op)
		}
	}
	for s := range h.sightings {
		for _, op := range refused[s.Key] {
			if s.Value == op.Value || s.Table == Counters && s.Value&op.Value != 0 {
				complain("at %s %s held a write that was refused at %s (%s, %s)", s.at, s.Key, op.End, op.Via, op.Code)
			}
		}
	}
}

// checkFinalRefusals demands that a sound request be refused for good only over its rows, which
// checkLinearizable judges. It leaves out HTTP, over which an upgrade also calls the earlier program.
func (h *History) checkFinalRefusals(complain complain) {
	allowed := []string{client.CodeExists, client.CodeNotFound, client.CodeSwitching, client.CodeUnavailable, client.CodeOverloaded}
	for _, op := range h.Ops {
		// A gateway knows a database's tables only once it has heard of a migration.
		early := op.Code == client.CodeUnknownTable && (len(h.Switches) == 0 || op.End < h.Switches[0].Start)
		if op.Via == ViaClient && op.Outcome == Refused && !early && !slices.Contains(allowed, op.Code) {
			complain("at %s a sound %s of %s was refused for good, as %s", op.End, op.Kind, op.Key, op.Code)
		}
	}
}
