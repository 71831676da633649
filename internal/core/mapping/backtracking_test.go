package mapping

import "testing"

func TestPatternIsJudgedAsFarAsItsRepeatsAllow(t *testing.T) {
	for _, c := range []struct {
		pattern, same string
		least, most   int
	}{
		{`(?s)^[A-Z]{3}\z`, `(?s)^[A-Z]{3}\z`, longestText, longestText},
		{`^[^@]+@[a-z]{2,}(\.x|,)?.*`, `^[^@]++@[a-z]{2,}(\.x|,)?.*+`, 10_000, 30_000},
		{`^[^@]+@[a-z]{2,}(\.x|,)?\z`, `^[^@]++@[a-z]{2,}+(\.x|,)?\z`, longestText, longestText},
		{`^a*b?a|c+(d|)c`, `^a*b?+a|c+(d|)c`, 10_000, 50_000},
		{`^[a-z]{1,9}[a-z0-9]{0,9}\z`, `^[a-z]{1,9}[a-z0-9]{0,9}+\z`, longestText, longestText},
		{`^.+@.+[.].+\z`, `^.+@.+[.].++\z`, 320, 628},
	} {
		if same, length := tamed(c.pattern); same != c.same || length < c.least || length > c.most {
			t.Errorf("%s became %s, for up to %d characters", c.pattern, same, length)
		}
	}
}
