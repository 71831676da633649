package transport

import "testing"

func TestTokenIsSentInClearOnlyIfTheVariableSaysYes(t *testing.T) {
	for value, inClear := range map[string]bool{"": false, "0": false, "false": false, "no": false, "1": true, "true": true} {
		if t.Setenv(ClearVariable, value); WithToken("t").guardsToken() == inClear {
			t.Errorf("%s=%s: want the token in clear to be %t", ClearVariable, value, inClear)
		}
	}
}
