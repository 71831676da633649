package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
)

const (
	slowestListed = 15
	// Of a failure, the summary has so many lines, each of at most so many characters.
	failureLines, lineLength = 12, 400
	// A job that is done sooner is only counted in the summary.
	listedFrom = 20 * time.Second
)

// test is a test, or with no name all that its package printed outside any.
type test struct {
	name, verdict string
	output        []string
	printed       bool
	// These are what it reported, if it was admitted.
	cores, waited, held, busy, stolen float64
}

// result is how a job went. Its exit status alone decides whether it passed.
type result struct {
	job
	err                   error
	took, computed, ended time.Duration
	tests                 []*test
}

// read takes in the output of go test -json as it comes, and prints each failed test to w at once.
func (r *result) read(output io.Reader, w io.Writer) {
	tests := map[string]*test{}
	for lines := bufio.NewReader(output); ; {
		line, _ := lines.ReadString('\n') // A job that breaks off has an exit status to say so.
		if line == "" {
			break
		}
		var event struct{ Action, Test, Output, Key, Value string }
		if json.Unmarshal([]byte(line), &event) != nil {
			event.Output = line
		}
		t := cmp.Or(tests[event.Test], &test{name: event.Test})
		tests[event.Test] = t
		switch {
		case event.Output != "" && !strings.HasPrefix(event.Output, "=== "):
			t.output = append(t.output, event.Output)
		case event.Key == budget.Attribute:
			_, _ = fmt.Sscan(event.Value, &t.cores, &t.waited, &t.held, &t.busy, &t.stolen) // The figures are only for the summary.
		case event.Action == "pass", event.Action == "fail", event.Action == "skip":
			t.verdict = event.Action
		}
		if strings.HasPrefix(event.Output, "--- FAIL: "+t.name) {
			t.printed = true
			fmt.Fprintf(w, "FAIL  %s  %s\n%s", r.job, t.name, strings.Join(t.output, ""))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(tests)) {
		r.tests = append(r.tests, tests[name])
	}
}

// failures returns the tests that failed, and those that printed something and never ended, as after a panic.
func (r *result) failures() (failed []*test) {
	for _, t := range r.tests {
		if r.err != nil && t.verdict != "pass" && t.verdict != "skip" && len(t.output) > 0 {
			failed = append(failed, t)
		}
	}
	return failed
}

// report is what is printed when the job ends.
func (r *result) report() string {
	if r.err == nil {
		return fmt.Sprintf("ok    %s  %.0f s\n", r.job, r.took.Seconds())
	}
	var lines []string
	for _, t := range r.failures() {
		if !t.printed {
			lines = append(lines, t.output...)
		}
	}
	return fmt.Sprintf("%sFAIL  %s  %.0f s: %v\n", strings.Join(lines, ""), r.job, r.took.Seconds(), r.err)
}

// summarize prints where the time went and then what failed, and says whether every job passed.
func summarize(w io.Writer, results []*result, took time.Duration, cores int) (passed bool) {
	printTimes(w, results, took, cores)
	passed = true
	for _, r := range results {
		if r.err == nil {
			continue
		}
		passed = false
		fmt.Fprintf(w, "\nFAILED %s: %v\n", r.job, r.err)
		for _, t := range r.failures() {
			fmt.Fprintf(w, "  %s\n", cmp.Or(t.name, "outside any test"))
			for i, line := range t.output {
				if line = strings.TrimSpace(line); !strings.HasPrefix(line, "--- FAIL") && (i < failureLines || strings.Contains(line, "the whole logs are in") || strings.Contains(line, "of its cores")) {
					fmt.Fprintf(w, "      %.*s\n", lineLength, line)
				}
			}
		}
	}
	return passed
}

func printTimes(w io.Writer, results []*result, took time.Duration, cores int) {
	var admitted []*test
	var total float64
	fmt.Fprintf(w, "\n%7s %7s %8s %8s %5s %9s\n", "ended", "took", "cores*s", "computed", "rigs", "mean wait")
	for _, r := range slices.SortedFunc(slices.Values(results), func(a, b *result) int { return cmp.Compare(a.ended, b.ended) }) {
		rigs := slices.DeleteFunc(slices.Clone(r.tests), func(t *test) bool { return t.cores == 0 })
		held, waited := float64(min(r.cores, cores))*r.took.Seconds(), 0.0
		for _, t := range rigs {
			held, waited = held+min(t.cores, float64(cores))*t.held, waited+t.waited/float64(len(rigs))
		}
		if admitted, total = append(admitted, rigs...), total+held; r.took >= listedFrom {
			fmt.Fprintf(w, "%6.0fs %6.0fs %8.0f %7.0fs %5d %8.0fs  %s\n", r.ended.Seconds(), r.took.Seconds(), held, r.computed.Seconds(), len(rigs), waited, r.job)
		}
	}
	fmt.Fprintln(w, "\nThe slowest rigs, without their waits:")
	slices.SortFunc(admitted, func(a, b *test) int { return cmp.Compare(b.held, a.held) })
	for _, t := range admitted[:min(len(admitted), slowestListed)] {
		fmt.Fprintf(w, "%6.0fs on %4.2f cores, %3.1f busy, %3.1f stolen, after %4.0fs  %s\n", t.held, t.cores, t.busy, t.stolen, t.waited, t.name)
	}
	fmt.Fprintf(w, "\n%d jobs and %d rigs in %s, for which %.0f%% of %d cores were held.\n",
		len(results), len(admitted), took.Round(time.Second), 100*total/took.Seconds()/float64(cores), cores)
}
