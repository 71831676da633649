package mapping

import (
	"fmt"
	"regexp/syntax"
	"slices"
	"sync"
	"unicode/utf8"

	"go.mongodb.org/mongo-driver/v2/bson"
)

// Where a pattern can read one text in several ways, PCRE tries each, and gives up on a long text. A validator
// that fails refuses the document. So such a text is read once, by a deterministic automaton.

const (
	// shortText is the longest that is left to PCRE, and mostStates bounds the size of a validator.
	shortText  = 64
	mostStates = 1000

	// Every automaton begins with these states. The rest of the text cannot change the first two.
	missed, matched, initial = 0, 1, 2
)

// automaton searches for a pattern that names only ASCII characters.
type automaton struct {
	// classes has the class of every other character, and then of each in ASCII from 1 on.
	classes []int
	// next has each state's successors, by class.
	next [][]int
	// accepts says, by state, whether a text that ends there matches.
	accepts []bool
}

// automata has that of each pattern, since the leader makes its validators again every few seconds.
var automata sync.Map

// automatonOf returns nil for a pattern that needs none, or would need too large a one.
func automatonOf(pattern string) (a *automaton) {
	if known, ok := automata.Load(pattern); ok {
		return known.(*automaton)
	}
	if tree, err := syntax.Parse(pattern, syntax.Perl); err == nil {
		compiled, _ := syntax.Compile(tree.Simplify()) // it never fails
		p := program{compiled}
		if _, ambiguous := p.determinize(false); ambiguous { // PCRE counts its steps anew from each place
			a, _ = p.determinize(true)
		}
	}
	automata.Store(pattern, a)
	return a
}

// matches returns an expression that searches a text for a pattern.
func (k *compiler) matches(text, pattern string) any {
	backtracking, a := search("$regexMatch", text, withLazyDots(pattern)), automatonOf(pattern)
	if a == nil || k.shallow {
		return backtracking
	}
	end := a.reading(text, initial, 1<<15, shortText)
	return op("$cond", op("$lte", op("$strLenBytes", text), shortText), backtracking, op("$arrayElemAt", literal(a.accepts), end))
}

// reading returns the state after a text. MongoDB finds a character by counting from the start, so the text is first cut into pieces of each size.
func (a *automaton) reading(text string, state any, sizes ...int) bson.D {
	reduce := func(input, in any) bson.D {
		return bson.D{{Key: "$reduce", Value: bson.D{{Key: "input", Value: input}, {Key: "initialValue", Value: state}, {Key: "in", Value: in}}}}
	}
	if len(sizes) > 0 {
		pieces := search("$regexFindAll", text, fmt.Sprintf("(?s).{1,%d}", sizes[0]))
		return reduce(pieces, op("$cond", op("$lt", "$$value", initial), "$$value", a.reading("$$this.match", "$$value", sizes[1:]...)))
	}
	var ascii []byte
	for c := range byte(utf8.RuneSelf - 1) {
		ascii = append(ascii, c+1)
	}
	code := op("$add", 1, op("$indexOfBytes", string(ascii), op("$substrCP", "$$a", "$$this", 1)))
	step := op("$arrayElemAt", op("$arrayElemAt", literal(a.next), "$$value"), op("$arrayElemAt", literal(a.classes), code))
	return let(reduce(op("$range", 0, op("$strLenCP", "$$a")), step), text)
}

type program struct{ *syntax.Prog }

// determinize returns nil if there would be too many states. It also reports whether two ways through the pattern meet.
func (p program) determinize(fromAnyPlace bool) (a *automaton, ambiguous bool) {
	classes, samples := p.alphabet()
	a = &automaton{classes: classes, accepts: []bool{false, true}, next: [][]int{make([]int, len(samples)), slices.Repeat([]int{matched}, len(samples))}}
	start := []uint32{uint32(p.Start)}
	states, numbers := [][]uint32{initial: p.closure(start, syntax.EmptyBeginText)}, map[string]int{"[]": missed}
	for state := initial; state < len(states); state++ {
		if state == mostStates {
			return nil, ambiguous
		}
		var next []int
		for _, sample := range samples {
			var reached []uint32
			for _, at := range states[state] {
				if p.reads(at, sample) {
					more := p.closure([]uint32{p.Inst[at].Out}, 0)
					ambiguous = ambiguous || slices.ContainsFunc(more, func(at uint32) bool { return slices.Contains(reached, at) })
					reached = append(reached, more...)
				}
			}
			if fromAnyPlace {
				reached = append(reached, start...)
			}
			reached = p.closure(reached, 0)
			name := fmt.Sprint(reached)
			if _, known := numbers[name]; p.ends(reached) {
				numbers[name] = matched
			} else if !known {
				numbers[name], states = len(states), append(states, reached)
			}
			next = append(next, numbers[name])
		}
		a.next, a.accepts = append(a.next, next), append(a.accepts, p.ends(p.closure(states[state], syntax.EmptyEndText)))
	}
	a.decideEarly()
	return a, ambiguous
}

// decideEarly has every step to a state from which all texts match lead to matched.
func (a *automaton) decideEarly() {
	sure := slices.Clone(a.accepts)
	for changed := true; changed; {
		changed = false
		for state, next := range a.next {
			if sure[state] && slices.ContainsFunc(next, func(to int) bool { return !sure[to] }) {
				sure[state], changed = false, true
			}
		}
	}
	for _, next := range a.next {
		for class, to := range next {
			if sure[to] {
				next[class] = matched
			}
		}
	}
}

// alphabet puts the characters that the pattern does not tell apart in one class, and returns a sample of each class.
func (p program) alphabet() (classes []int, samples []rune) {
	for c := range rune(utf8.RuneSelf) {
		if c == 0 {
			c = utf8.RuneSelf
		}
		class := slices.IndexFunc(samples, func(sample rune) bool {
			for at := range uint32(len(p.Inst)) {
				if p.reads(at, sample) != p.reads(at, c) {
					return false
				}
			}
			return true
		})
		if class < 0 {
			class, samples = len(samples), append(samples, c)
		}
		classes = append(classes, class)
	}
	return classes, samples
}

func (p program) reads(at uint32, c rune) bool {
	return len(p.Inst[at].Rune) > 0 && p.Inst[at].MatchRune(c)
}

func (p program) ends(state []uint32) bool {
	return slices.ContainsFunc(state, func(at uint32) bool { return p.Inst[at].Op == syntax.InstMatch })
}

// closure returns, in order, the instructions at which some threads come to wait, in a place where these anchors hold.
func (p program) closure(threads []uint32, anchors syntax.EmptyOp) (waiting []uint32) {
	seen := make([]bool, len(p.Inst))
	for threads = slices.Clone(threads); len(threads) > 0; threads = threads[1:] {
		at := threads[0]
		switch inst := &p.Inst[at]; {
		case seen[at]:
		case inst.Op == syntax.InstAlt:
			threads = append(threads, inst.Out, inst.Arg)
		case inst.Op == syntax.InstCapture, inst.Op == syntax.InstNop, inst.Op == syntax.InstEmptyWidth && syntax.EmptyOp(inst.Arg)&^anchors == 0:
			threads = append(threads, inst.Out)
		case inst.Op != syntax.InstEmptyWidth || syntax.EmptyOp(inst.Arg) == syntax.EmptyEndText:
			waiting = append(waiting, at)
		}
		seen[at] = true
	}
	slices.Sort(waiting)
	return waiting
}
