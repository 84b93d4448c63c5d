/* The lengths and the members of lists. A part of scan.c. */

static PyObject *count_commas(PyObject *module, PyObject *arguments) {
    const Byte *text;
    Py_ssize_t size, start, end;
    if (!_PyArg_ParseTuple_SizeT(arguments, "y#nn", &text, &size, &start, &end)) return NULL;
    if (start < 0 || start > end || end > size) return refuse("an argument is out of range");
    return _Py_BuildValue_SizeT("n", commas(text + start, text + end));
}

static PyObject *lists(PyObject *module, PyObject *arguments) {
    const Byte *text;
    Py_ssize_t size, at;
    if (!_PyArg_ParseTuple_SizeT(arguments, "y#n", &text, &size, &at)) return NULL;
    if (at < 0 || at > size) return refuse("an argument is out of range");
    const Byte *in = text + at, *end = text + size;
    while (end > in && end[-1] != ']') end--; /* So every run of digits ends before `end`. */
    size_t most = (size_t)(end - in) / 2 + 1;  /* A digit and what follows it. */
    uint32_t *items = PyMem_Malloc(2 * most * sizeof *items), *counts = items + most;
    if (!items) return PyErr_NoMemory();
    Py_ssize_t listed = 0, counted = 0;
    Byte after = ',';
    while (after == ',' && in < end && *in++ == '[') {
        Py_ssize_t before = listed;
        do {
            const Byte *first = in;
            uint64_t number;
            in = read_digits(in, end, &number);
            int sound = in > first && in - first <= MOST_DIGITS && (*first != '0' || in - first == 1) && !(number >> 32);
            after = sound ? *in++ : 0;
            items[listed++] = (uint32_t)number;
        } while (after == ',');
        counts[counted++] = (uint32_t)(listed - before);
        after = after == ']' && in < end ? *in++ : 0;
    }
    PyObject *result = after == ']' ? _Py_BuildValue_SizeT("y#y#n", counts, 4 * counted, items, 4 * listed, (Py_ssize_t)(in - text))
                                    : refuse("it is not a list of lists of integers from 0 to 2^32 - 1");
    PyMem_Free(items);
    return result;
}

static PyObject *leading_hits(PyObject *module, PyObject *arguments) {
    const Byte *counts, *items, *wanted;
    Py_ssize_t counts_size, left, wanted_size, at = 0;
    if (!_PyArg_ParseTuple_SizeT(arguments, "y#y#y#", &counts, &counts_size, &items, &left, &wanted, &wanted_size)) return NULL;
    for (; at < counts_size / 4 && at < wanted_size / 4; at++) {
        uint32_t count, one, item, found = 0;
        copy(&count, counts + 4 * at, 4);
        copy(&one, wanted + 4 * at, 4);
        if (count > (size_t)left / 4) break;
        for (left -= 4 * (Py_ssize_t)count; count--; items += 4) {
            copy(&item, items, 4);
            found |= item == one;
        }
        if (!found) break;
    }
    return _Py_BuildValue_SizeT("n", at);
}
