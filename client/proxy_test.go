package client

import (
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestAProxysFailureIsNoRefusal(t *testing.T) {
	reply := func(status int) *http.Response {
		return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader("<html>"))}
	}
	if failure := refusal(reply(http.StatusBadGateway), false); !failure.Retryable {
		t.Errorf("a read gets %+v", failure)
	}
	if failure := refusal(reply(http.StatusBadGateway), true); failure.Applied != AppliedUnknown {
		t.Errorf("a write gets %+v", failure)
	}
	if failure := refusal(reply(http.StatusNotFound), false); failure.Code != CodeInvalid {
		t.Errorf("a wrong address gets %+v", failure)
	}
}
