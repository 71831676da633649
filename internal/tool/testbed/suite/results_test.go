package main

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"
)

func TestSummaryNamesEveryFailureAndNoPass(t *testing.T) {
	r := &result{job: job{pkg: "test/realdb"}, err: errors.New("exit status 1"), took: time.Minute}
	r.read(strings.NewReader(`{"Action":"output","Test":"TestGood","Output":"all is well\n"}
{"Action":"attr","Test":"TestGood","Key":"budget","Value":"2 7.0 30.0 1.5 0.3"}
{"Action":"pass","Test":"TestGood"}
{"Action":"output","Test":"TestBad","Output":"a row was lost\n"}
{"Action":"fail","Test":"TestBad"}
{"Action":"output","Test":"TestCutShort","Output":"panic: test timed out\n"}
go: a line that is no event
`), io.Discard)
	var summary strings.Builder
	if summarize(&summary, []*result{r}, time.Minute, 4) {
		t.Error("the run passed")
	}
	for _, want := range []string{"30s on 2.00 cores, 1.5 busy, 0.3 stolen, after    7s  TestGood", "25% of 4 cores", "TestBad\n      a row was lost", "panic: test timed out", "no event"} {
		if !strings.Contains(summary.String(), want) {
			t.Errorf("no %q in:\n%s", want, &summary)
		}
	}
	if strings.Contains(summary.String()+r.report(), "all is well") {
		t.Error("a test that passed is among the failures")
	}
}

func TestJobThatFailsWithoutAWordFailsTheRun(t *testing.T) {
	if summarize(new(strings.Builder), []*result{{}, {err: errors.New("signal: killed")}}, time.Minute, 4) {
		t.Error("the run passed")
	}
}

// reading is input that ends at once, and calls the function when it is asked for.
type reading func()

func (f reading) Read([]byte) (int, error) {
	f()
	return 0, io.EOF
}

func TestFailureIsPrintedOnceAndBeforeItsPackageGoesOn(t *testing.T) {
	r := &result{job: job{pkg: "test/realdb"}, err: errors.New("exit status 1")}
	var printed strings.Builder
	var soFar string
	r.read(io.MultiReader(strings.NewReader(`{"Action":"output","Test":"TestBad/case","Output":"a row was lost\n"}
{"Action":"output","Test":"TestGood","Output":"all is well\n"}
{"Action":"output","Test":"TestBad/case","Output":"--- FAIL: TestBad/case (1.00s)\n"}
`), reading(func() { soFar = printed.String() })), &printed)
	if want := "FAIL  test/realdb  TestBad/case\na row was lost\n--- FAIL: TestBad/case (1.00s)\n"; soFar != want {
		t.Errorf("before the next line it printed %q, want %q", soFar, want)
	}
	if strings.Contains(r.report(), "a row was lost") {
		t.Error("the package's end repeats the failure")
	}
}
