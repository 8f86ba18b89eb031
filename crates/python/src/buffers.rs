//! Python's buffer protocol, in both directions. Only `copy_of` copies.

#![allow(unsafe_code)]

use std::{
    ffi::{c_int, c_void},
    mem,
    ops::Range,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use moorings_arrays::{Dims, Elements};
use moorings_client::{self as client};
use pyo3::{buffer::PyUntypedBuffer, exceptions::PyBufferError, ffi, prelude::*, types::PyType};

use crate::{errors::blocking, handle::Handle};

/// The memory of a contiguous Python object, which can't be resized or freed while this lives.
pub struct Borrowed(PyUntypedBuffer);

impl Borrowed {
    pub fn new(object: &Bound<PyAny>) -> PyResult<Self> {
        let buffer = PyUntypedBuffer::get(object)?;
        if !buffer.is_c_contiguous() {
            return Err(PyBufferError::new_err("expected contiguous bytes"));
        }
        Ok(Self(buffer))
    }

    pub fn bytes(&self) -> &[u8] {
        match self.0.len_bytes() {
            0 => &[],
            // SAFETY: the exporter keeps these bytes in place until the buffer is released. As with
            // `file.write`, the program must not change them during the call that was given them.
            len => unsafe { std::slice::from_raw_parts(self.0.buf_ptr().cast(), len) },
        }
    }
}

/// Where the elements of a NumPy array lie, whatever its dtype. `kept` takes the array, and must outlive
/// every use of them.
pub fn elements_of<const IS_WRITABLE: bool>(
    array: &Bound<PyAny>,
    kept: &mut Vec<Py<PyAny>>,
) -> PyResult<Elements<'static, IS_WRITABLE>> {
    let mut view = ffi::Py_buffer::new();
    let flags = ffi::PyBUF_STRIDES | if IS_WRITABLE { ffi::PyBUF_WRITABLE } else { 0 };
    kept.push(array.clone().unbind());
    // SAFETY: such a view has a length and a stride for each axis. NumPy leaves an array's memory in place
    // for as long as there is another reference to it, which is also all that a view would hold.
    unsafe {
        if ffi::PyObject_GetBuffer(array.as_ptr(), &mut view, flags) != 0 {
            return Err(PyErr::fetch(array.py()));
        }
        let axes =
            (0..view.ndim as usize).map(|n| (*view.shape.add(n) as u64, *view.strides.add(n)));
        let (shape, strides): (Dims<_>, Dims<_>) = axes.unzip();
        let elements = Elements::new(view.buf.cast(), view.itemsize as usize, &shape, &strides);
        ffi::PyBuffer_Release(&mut view);
        Ok(elements)
    }
}

/// Shows `read` the bytes of a NumPy scalar. [`Borrowed`] would allocate, and ask for a shape.
pub fn with_bytes_of(scalar: &Bound<PyAny>, read: impl FnOnce(&[u8])) -> PyResult<()> {
    let mut view = ffi::Py_buffer::new();
    // SAFETY: a simple buffer is `len` contiguous bytes, which stay until it is released. No
    // scalar is empty, so the pointer is not null.
    unsafe {
        if ffi::PyObject_GetBuffer(scalar.as_ptr(), &mut view, ffi::PyBUF_SIMPLE) != 0 {
            return Err(PyErr::fetch(scalar.py()));
        }
        read(std::slice::from_raw_parts(view.buf.cast(), view.len as usize));
        ffi::PyBuffer_Release(&mut view);
    }
    Ok(())
}

/// Makes NumPy's numbers of one type from their bytes, as its own `PyArrayScalar_New` and `PyArrayScalar_ASSIGN` do.
pub struct ScalarMaker {
    class: Py<PyType>,
    allocate: ffi::allocfunc,
    /// Where in an instance its value lies.
    value: Range<usize>,
}

impl ScalarMaker {
    /// `sample` must be one of NumPy's numbers, which have nothing in them but the value.
    pub fn of(sample: &Bound<PyAny>) -> PyResult<Self> {
        let (class, mut value) = (sample.get_type(), 0..0);
        with_bytes_of(sample, |bytes| {
            let start = bytes.as_ptr().addr().wrapping_sub(sample.as_ptr().addr());
            value = start..start.saturating_add(bytes.len());
        })?;
        if value.start < size_of::<ffi::PyObject>()
            || value.end > class.getattr("__basicsize__")?.extract()?
        {
            return Err(PyBufferError::new_err("this NumPy does not keep a number in its object"));
        }
        // SAFETY: every type has that slot, and it is such a function.
        let allocate = unsafe {
            let slot = ffi::PyType_GetSlot(class.as_type_ptr(), ffi::Py_tp_alloc);
            mem::transmute::<*mut c_void, ffi::allocfunc>(slot)
        };
        Ok(Self { class: class.unbind(), allocate, value })
    }

    pub fn make<'py>(&self, py: Python<'py>, bytes: &[u8]) -> PyResult<Bound<'py, PyAny>> {
        if bytes.len() != self.value.len() {
            return Err(crate::plain::malformed());
        }
        // SAFETY: the object is new, the bytes fit within it behind its head, and any bytes are a number.
        unsafe {
            let new = (self.allocate)(self.class.as_ptr().cast(), 0);
            let scalar = Bound::from_owned_ptr_or_err(py, new)?;
            new.cast::<u8>().add(self.value.start).copy_from(bytes.as_ptr(), bytes.len());
            Ok(scalar)
        }
    }
}

/// # Safety
/// `view` must be Python's to fill, and the memory must stay valid for as long as `owner` lives.
unsafe fn export(
    owner: &Bound<PyAny>,
    view: *mut ffi::Py_buffer,
    flags: c_int,
    (start, len): (*mut u8, usize),
    read_only: bool,
) -> PyResult<()> {
    let (object, read_only) = (owner.as_ptr(), read_only.into());
    // SAFETY: the caller's promise, and the view takes a reference to `owner`.
    match unsafe { ffi::PyBuffer_FillInfo(view, object, start.cast(), len as _, read_only, flags) }
    {
        0 => Ok(()),
        _ => Err(PyErr::fetch(owner.py())),
    }
}

/// Fetched bytes in shared memory.
#[pyclass(frozen, module = "moorings._native")]
pub struct Buffer(pub client::Buffer);

#[pymethods]
impl Buffer {
    unsafe fn __getbuffer__(
        this: Bound<Self>,
        view: *mut ffi::Py_buffer,
        flags: c_int,
    ) -> PyResult<()> {
        let bytes = &this.get().0;
        // SAFETY: the bytes are pinned until this object is freed, and are exported read-only.
        unsafe { export(&this, view, flags, (bytes.as_ptr().cast_mut(), bytes.len()), true) }
    }

    fn writable(this: Bound<Self>) -> PyResult<Piece> {
        let len = this.get().0.len();
        Piece::new(this.unbind(), 0, len, true)
    }
}

/// A part of fetched bytes that shows no more of them, even as a `memoryview`'s `obj`.
#[pyclass(frozen, module = "moorings._native")]
pub struct Piece {
    whole: Py<Buffer>,
    start: usize,
    len: usize,
    /// Whether it is of the buffer's private view.
    is_writable: bool,
}

#[pymethods]
impl Piece {
    #[new]
    fn new(whole: Py<Buffer>, start: usize, len: usize, is_writable: bool) -> PyResult<Self> {
        if start.saturating_add(len) > whole.get().0.len() {
            return Err(PyBufferError::new_err("this value is shorter than its own table says"));
        }
        if is_writable {
            whole.get().0.private_view()?;
        }
        Ok(Self { whole, start, len, is_writable })
    }

    fn writable(&self, py: Python) -> PyResult<Self> {
        Self::new(self.whole.clone_ref(py), self.start, self.len, true)
    }

    unsafe fn __getbuffer__(
        this: Bound<Self>,
        view: *mut ffi::Py_buffer,
        flags: c_int,
    ) -> PyResult<()> {
        let Self { whole, start, len, is_writable } = this.get();
        let whole = &whole.get().0;
        let first = if *is_writable { whole.private_view()? } else { whole.as_ptr().cast_mut() };
        // SAFETY: the part is inside the buffer, which this object keeps. Only its private view can be written.
        unsafe { export(&this, view, flags, (first.add(*start), *len), !is_writable) }
    }
}

/// Without one, `writable` copies all of a buffer.
#[pyfunction]
pub fn has_spare_mapping() -> bool {
    client::has_spare_mapping()
}

/// Changes the kind of element in a new DLPack capsule, to one that NumPy can't export, of the same size.
#[pyfunction]
pub fn retype_dlpack(capsule: &Bound<PyAny>, code: u8) -> PyResult<()> {
    // Where `dtype.code` is in `DLManagedTensor` and in `DLManagedTensorVersioned`.
    const IN_TENSOR: usize = size_of::<usize>() + 12;
    const HEADER: usize = 16 + 2 * size_of::<usize>();
    for (name, offset) in [(c"dltensor", IN_TENSOR), (c"dltensor_versioned", HEADER + IN_TENSOR)] {
        // SAFETY: a capsule of this name points to that structure, and no consumer has it yet.
        unsafe {
            if ffi::PyCapsule_IsValid(capsule.as_ptr(), name.as_ptr()) != 0 {
                let tensor = ffi::PyCapsule_GetPointer(capsule.as_ptr(), name.as_ptr());
                tensor.cast::<u8>().add(offset).write(code);
                return Ok(());
            }
        }
    }
    Err(PyBufferError::new_err("expected an unused DLPack capsule"))
}

/// Memory that can be written until it is sealed.
#[pyclass(frozen, module = "moorings._native")]
pub struct Draft {
    draft: client::Draft,
    sealed: AtomicBool,
}

impl From<client::Draft> for Draft {
    fn from(draft: client::Draft) -> Self {
        Self { draft, sealed: AtomicBool::new(false) }
    }
}

#[pymethods]
impl Draft {
    unsafe fn __getbuffer__(
        this: Bound<Self>,
        view: *mut ffi::Py_buffer,
        flags: c_int,
    ) -> PyResult<()> {
        let Self { draft, sealed } = this.get();
        let memory = (draft.as_mut_ptr(), draft.nbytes());
        // SAFETY: the draft's pages are mapped and writable until this object is freed.
        unsafe { export(&this, view, flags, memory, sealed.load(Relaxed)) }
    }

    fn seal(
        &self,
        py: Python,
        meta: &[u8],
        site: &str,
        to: Vec<Bound<PyAny>>,
        timeout: Option<f64>,
    ) -> PyResult<Handle> {
        let to = crate::worker::addressees(&to)?;
        blocking(py, timeout, |wait| self.seal_for(&to, meta, site, wait))
    }
}

impl Draft {
    pub fn seal_for(
        &self,
        to: &[client::To],
        meta: &[u8],
        site: &str,
        wait: client::Wait,
    ) -> client::Result<Handle> {
        self.sealed.store(true, Relaxed);
        self.draft.seal_for(to, meta, site, wait).map(Handle)
    }
}

/// In place of `PyBytes::new`, which panics for want of memory.
pub fn copy_of<'py>(py: Python<'py>, bytes: &[u8]) -> PyResult<Bound<'py, PyAny>> {
    let (start, len) = (bytes.as_ptr().cast(), bytes.len() as ffi::Py_ssize_t);
    // SAFETY: it reads `len` bytes, and gives a new reference, or null with an error set.
    unsafe { Bound::from_owned_ptr_or_err(py, ffi::PyBytes_FromStringAndSize(start, len)) }
}
