package main

import (
	"errors"
	"strings"
	"testing"
	"time"
)

func TestSummaryNamesEveryFailureAndNoPass(t *testing.T) {
	r := &result{job: job{pkg: "test/realdb"}, err: errors.New("exit status 1"), took: time.Minute}
	r.read(`{"Action":"output","Test":"TestGood","Output":"all is well\n"}
{"Action":"attr","Test":"TestGood","Key":"budget","Value":"2 7.0 30.0 1.5"}
{"Action":"pass","Test":"TestGood"}
{"Action":"output","Test":"TestBad","Output":"a row was lost\n"}
{"Action":"fail","Test":"TestBad"}
{"Action":"output","Test":"TestCutShort","Output":"panic: test timed out\n"}
go: a line that is no event
`)
	var summary strings.Builder
	if summarize(&summary, []*result{r}, time.Minute, 4) {
		t.Error("the run passed")
	}
	for _, want := range []string{"30s on 2.00 cores, 1.5 busy, after    7s  TestGood", "25% of 4 cores", "TestBad\n      a row was lost", "panic: test timed out", "no event"} {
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
