package precheck

import "testing"

func TestExclusionAsItIsPastedIsSeenToMeanItsTable(t *testing.T) {
	for pattern, want := range map[string]bool{
		"“card_*”": true, "„card_*“": true, "‘card_*’": true, "`card_*`": true, "card_*,": true, "pin_*, card_*": true, "pin_*;card_*": true, "card_*\u00a0": true,
		"“pin_*”": false, "pin_*,": false, "pin_*, *": false,
	} {
		if got := mayMean(pattern, "card_vault", true); got != want {
			t.Errorf("%q gives %v", pattern, got)
		}
	}
}
