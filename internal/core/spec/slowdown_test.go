package spec

import (
	"testing"
	"time"
)

func TestFinishWithin(t *testing.T) {
	const bad = -1
	for text, want := range map[string]time.Duration{
		"90m": 90 * time.Minute, "3d": 72 * time.Hour, "off": 0, "12": bad, "0s": bad, "-1h": bad, "1.5d": bad, "99999999999d": bad,
	} {
		file, err := Parse([]byte("name: k\nsource: {url: x://h}\ntarget: {url: x://h}\nfinish_within: "+text), nil)
		if (err != nil) != (want == bad) || err == nil && file.FinishWithin != want {
			t.Errorf("%s: %+v, %v", text, file, err)
		}
	}
}
