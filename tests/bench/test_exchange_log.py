import tracemalloc

import numpy as np

from cerise.bench.load.exchange_log import RESPONSE_SIZE, ExchangeLog
from cerise.bench.load.record import read_exchanges


def test_responses_are_saved_in_order_without_a_growing_buffer(tmp_path):
    log, call_count = ExchangeLog(), 2000
    records = np.arange(call_count * 20 * RESPONSE_SIZE // 4, dtype=np.uint32)

    tracemalloc.start()
    for index, part in enumerate(np.split(records, call_count)):
        log.append_responses(part.data, float(index), 1)
    largest_size = max(trace.size for trace in tracemalloc.take_snapshot().traces)
    tracemalloc.stop()
    log.save(tmp_path)

    assert largest_size < records.nbytes / 10
    responses = read_exchanges(tmp_path)[1]
    saved_words = responses.view(np.uint32).reshape(len(responses), -1)[:, : RESPONSE_SIZE // 4]
    assert np.array_equal(saved_words.ravel(), records)
    assert np.array_equal(responses["time"], np.arange(call_count).repeat(20))
