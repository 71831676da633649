package loadmodel

import "slices"

type outcome struct {
	harm   harm
	worlds int
	steps  []string // a shortest way to the harm
}

type search struct {
	worlds  []world
	numbers map[world]int32
	// parents has, for each world, those that lead to it. The first came to it first, by the step in causes.
	parents [][]int32
	causes  []string
}

func (s *search) add(from int32, step string, w *world) {
	n, known := s.numbers[*w]
	if !known {
		n = int32(len(s.worlds))
		s.numbers[*w] = n
		s.worlds, s.parents, s.causes = append(s.worlds, *w), append(s.parents, nil), append(s.causes, step)
	}
	s.parents[n] = append(s.parents[n], from)
}

func (s *search) outcome(h harm, n int32) outcome {
	o := outcome{harm: h, worlds: len(s.worlds)}
	for ; n >= 0; n = s.parents[n][0] {
		o.steps = append(o.steps, s.causes[n])
	}
	slices.Reverse(o.steps)
	return o
}

// explore visits every world that can come about, until one has harm.
func explore(in setting, without rule) outcome {
	s, at := search{numbers: map[world]int32{}}, int32(0)
	m := &model{setting: in, without: without, next: func(step string, w *world) { s.add(at, step, w) }}
	start := world{generation: 1, own: collection{uuid: first}}
	s.add(-1, "no row", &start)
	start.log[0].row = row{1, 1}
	s.add(-1, "a row", &start)
	for ; int(at) < len(s.worlds); at++ {
		w := s.worlds[at]
		if h := harmIn(&w); h != none {
			return s.outcome(h, at)
		}
		m.steps(&w)
	}
	if n := s.deadEnd(); n >= 0 {
		return s.outcome(stuck, n)
	}
	return outcome{worlds: len(s.worlds)}
}

// deadEnd returns a world from which no steps lead to a cutover, or -1.
func (s *search) deadEnd() int32 {
	ends := make([]bool, len(s.worlds))
	var open []int32
	for n := range s.worlds {
		if ends[n] = s.worlds[n].step == served || s.worlds[n].halted; ends[n] {
			open = append(open, int32(n))
		}
	}
	for ; len(open) > 0; open = open[1:] {
		for _, n := range s.parents[open[0]] {
			if n >= 0 && !ends[n] {
				ends[n], open = true, append(open, n)
			}
		}
	}
	return int32(slices.Index(ends, false))
}
