package side

import (
	"reflect"
	"testing"
)

// Each capability doubles the kinds of side that the core must be right for.
func TestThereAreFewCapabilities(t *testing.T) {
	const most = 35
	if count := reflect.TypeFor[Capabilities]().NumField(); count > most {
		t.Errorf("there are %d capabilities, want at most %d; extend the one that does a like job, or say it in the Layout", count, most)
	}
}
