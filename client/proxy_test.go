package client

import (
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestAProxysFailureIsNoRefusal(t *testing.T) {
	refused := func(status int, writes bool) *Error {
		return refusal(&http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader("<html>"))}, writes)
	}
	if failure := refused(http.StatusBadGateway, false); !failure.Retryable {
		t.Errorf("a read gets %+v", failure)
	}
	if failure := refused(http.StatusBadGateway, true); failure.Applied != AppliedUnknown {
		t.Errorf("a write gets %+v", failure)
	}
	if failure := refused(http.StatusNotFound, false); failure.Code != CodeInvalid {
		t.Errorf("a wrong address gets %+v", failure)
	}
}
