// ThreadSanitizer's defaults for all programs.
#ifdef __SANITIZE_THREAD__

// ftad exits without joining its threads, and those that have just finished would be reported.
extern "C" const char* __tsan_default_options() { return "report_thread_leaks=0"; }

// OpenSSL is not instrumented, so TSan misses the atomic flag that publishes a certificate's cached key identifiers.
extern "C" const char* __tsan_default_suppressions() { return "race:ASN1_STRING_cmp"; }

#endif
