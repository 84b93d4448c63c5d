/* The part of CPython's stable ABI, as of 3.11, that this module uses.
 *
 * It is declared here because a machine with no compiler seldom has Python's headers either. The tests also
 * compile the module after the real <Python.h>, which makes any difference in a function's type an error. */

#include <stddef.h>
#include <stdint.h>

#ifndef Py_PYTHON_H
typedef ptrdiff_t Py_ssize_t;
typedef struct _object PyObject;
typedef struct {
    const char *ml_name;
    PyObject *(*ml_meth)(PyObject *, PyObject *);
    int ml_flags;
    const char *ml_doc;
} PyMethodDef;
typedef struct {
    struct {
        Py_ssize_t references;
        void *type, *init;
        Py_ssize_t index;
        void *copy;
    } m_base;
    const char *m_name, *m_doc;
    Py_ssize_t m_size;
    PyMethodDef *m_methods;
    void *m_slots, *m_traverse, *m_clear, *m_free;
} PyModuleDef;
#define PyModuleDef_HEAD_INIT {.references = 1}
#define METH_VARARGS 1
#endif

extern PyObject *PyExc_ValueError;

PyObject *PyModuleDef_Init(PyModuleDef *);
int _PyArg_ParseTuple_SizeT(PyObject *, const char *, ...);
PyObject *_Py_BuildValue_SizeT(const char *, ...);
void Py_IncRef(PyObject *);
void Py_DecRef(PyObject *);
void *PyMem_Malloc(size_t);
void PyMem_Free(void *);
PyObject *PyErr_NoMemory(void);
PyObject *PyErr_Occurred(void);
void PyErr_SetString(PyObject *, const char *);
int PyCallable_Check(PyObject *);
PyObject *_PyObject_CallFunction_SizeT(PyObject *, const char *, ...);
PyObject *PyObject_CallFunctionObjArgs(PyObject *, ...);
PyObject *PyBytes_FromStringAndSize(const char *, Py_ssize_t);
char *PyBytes_AsString(PyObject *);
PyObject *PyUnicode_DecodeUTF8(const char *, Py_ssize_t, const char *);
PyObject *PyList_New(Py_ssize_t);
int PyList_Append(PyObject *, PyObject *);
PyObject *PyDict_New(void);
PyObject *PyDict_GetItemWithError(PyObject *, PyObject *);
int PyDict_SetItem(PyObject *, PyObject *, PyObject *);
Py_ssize_t PyDict_Size(PyObject *);
