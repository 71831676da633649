package prereq

import "testing"

type ended struct {
	testing.TB
	how string
}

func (e *ended) Skip(...any)           { e.how = "skipped" }
func (e *ended) Fatalf(string, ...any) { e.how = "failed" }

func TestAMissingProgramFailsACompleteRun(t *testing.T) {
	for setting, want := range map[string]string{"": "skipped", "1": "failed"} {
		t.Setenv(complete, setting)
		e := &ended{TB: t}
		if Programs(e, "tidemark-has-no-such-program"); e.how != want {
			t.Errorf("with %s=%s the test %q", complete, setting, e.how)
		}
	}
}
