//! Where the tiles of a global array lie. With a handle for each, that is the whole array.
//!
//! Invariant: the tiles are within the shape, and no two share an element. Reading the stored form checks this.

use std::sync::{Arc, OnceLock};

use moorings_client::{Description, Handle, Order, Result, layers::refused};
use serde::{Deserialize, Serialize};

use super::{
    elements::Target,
    parts::{Part, check_shape},
    regions::{Dims, Overlap, Region, Regions, Span, are_within, counts},
};

const VERSION: u32 = 1;
/// Only a form with `packed` has this, so that a release which would misread that refuses it.
const VERSION_WITH_PACKED: u32 = 2;
const START_OF_TEXT: &[u8] = br#"{"moorings.GlobalArray":"#;

/// The stored form, as JSON. Saves have it, so every later release must read it.
#[derive(Clone, Serialize, Deserialize)]
struct Form<Tiles> {
    #[serde(rename = "moorings.GlobalArray")]
    version: u32,
    dtype: String,
    itemsize: usize,
    /// Fortran's, if any tile's is. Fortran sees the axes of an array in C order reversed.
    order: Order,
    shape: Dims<u64>,
    fill: Option<Vec<u8>>,
    tiles: Tiles,
    /// One for each tile, unless each is a whole value.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    packed: Option<Vec<Packed>>,
}

/// Where a tile lies in a value that has other tiles too.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Packed {
    /// Its first byte.
    pub start: u64,
    pub order: Order,
}

/// Whether a tile with these lengths lies differently in the two orders.
pub(super) fn shows_its_order(lengths: impl Iterator<Item = u64> + Clone) -> bool {
    lengths.clone().all(|length| length > 0) && lengths.filter(|length| *length > 1).count() > 1
}

/// An array is in Fortran order if any tile is that [shows its order](shows_its_order). The order of
/// any other tile may be a guess, so those count only if there is no such tile.
#[derive(Default)]
pub(super) struct OrderVotes {
    /// Whether the best so far shows its order, and whether it is Fortran's.
    best: (bool, bool),
}

impl OrderVotes {
    pub fn add(&mut self, order: Order, is_shown: bool) {
        self.best = self.best.max((is_shown, order == Order::Fortran));
    }

    pub fn order(&self) -> Order {
        if self.best.1 { Order::Fortran } else { Order::C }
    }
}

pub struct Tiling {
    form: Form<()>,
    /// The fields of a step share these.
    regions: Arc<Regions>,
    text: OnceLock<Vec<u8>>,
}

impl Tiling {
    /// Each tile is an offset, and its handle's `meta`. `dtype` is as in a [`Description`], and `fill` is
    /// one element.
    pub fn new<'a>(
        shape: &[u64],
        (dtype, itemsize): (&str, usize),
        tiles: impl IntoIterator<Item = (Dims<u64>, &'a [u8])>,
        fill: Option<Vec<u8>>,
    ) -> Result<Self> {
        let (mut regions, mut votes) = (Vec::new(), OrderVotes::default());
        for (index, (offset, meta)) in tiles.into_iter().enumerate() {
            let (shape, own_order) = layout_of(index, meta, dtype)?;
            votes.add(own_order, shows_its_order(shape.iter().copied()));
            regions.push(Region { offset, shape: shape.into() });
        }
        let (dtype, shape, order) = (dtype.into(), shape.into(), votes.order());
        Self::checked(Form {
            version: VERSION,
            dtype,
            itemsize,
            order,
            shape,
            fill,
            tiles: regions,
            packed: None,
        })
    }

    /// `like` is any tiling that may have the same shape and tiles, which then need no second check.
    pub(super) fn of_packed(
        (shape, order): (&[u64], Order),
        (dtype, itemsize): (&str, usize),
        (tiles, packed): (Vec<Region>, Vec<Packed>),
        fill: Option<Vec<u8>>,
        like: &[Arc<Self>],
    ) -> Result<Self> {
        let like = like.iter().find(|it| it.shape() == shape && it.tiles() == tiles);
        let (version, dtype, shape) = (VERSION_WITH_PACKED, dtype.into(), shape.into());
        let form =
            Form { version, dtype, itemsize, order, shape, fill, tiles, packed: Some(packed) };
        Self::checked_but_for(form, like.map(|it| it.regions.clone()))
    }

    /// The same array with only these tiles. `None` if it has no such tile.
    pub fn with_only(&self, tiles: &[usize]) -> Option<Self> {
        let Form { version, ref dtype, itemsize, order, ref shape, ref fill, ref packed, .. } =
            self.form;
        let regions = tiles.iter().map(|&n| self.tiles().get(n).cloned()).collect::<Option<_>>()?;
        let packed = packed.as_ref().map(|all| tiles.iter().map(|&n| all[n]).collect());
        let (dtype, shape, fill) = (dtype.clone(), shape.clone(), fill.clone());
        Self::checked(Form { version, dtype, itemsize, order, shape, fill, tiles: regions, packed })
            .ok()
    }

    /// Whether its tiles are only parts of their handles' values.
    pub fn is_packed(&self) -> bool {
        self.form.packed.is_some()
    }

    /// Whether these bytes are meant for [`Self::from_text`].
    pub fn is_text(bytes: &[u8]) -> bool {
        bytes.starts_with(START_OF_TEXT)
    }

    pub fn from_text(text: &[u8]) -> Result<Self> {
        #[derive(Deserialize)]
        struct Version {
            #[serde(rename = "moorings.GlobalArray")]
            number: u32,
        }
        let malformed = |error| refused(format!("that is not a global array ({error})"));
        match serde_json::from_slice::<Version>(text).map_err(malformed)?.number {
            VERSION | VERSION_WITH_PACKED => {
                Self::checked(serde_json::from_slice(text).map_err(malformed)?)
            }
            newer => Err(refused(format!(
                "this global array has format {newer}, and this Moorings reads {VERSION_WITH_PACKED}; upgrade it"
            ))),
        }
    }

    fn checked(form: Form<Vec<Region>>) -> Result<Self> {
        Self::checked_but_for(form, None)
    }

    fn checked_but_for(form: Form<Vec<Region>>, regions: Option<Arc<Regions>>) -> Result<Self> {
        let (form, tiles) = form.with_tiles(());
        let Form { version, ref dtype, itemsize, ref shape, ref fill, ref packed, .. } = form;
        if packed.as_ref().map(Vec::len) != (version == VERSION_WITH_PACKED).then_some(tiles.len())
        {
            return Err(refused("that is not a global array, since its tiles' places are wrong"));
        }
        if fill.as_ref().is_some_and(|fill| fill.len() != itemsize) {
            return Err(refused(format!("the fill value is not one element of dtype {dtype}")));
        }
        let regions = regions.map_or_else(|| apart(tiles, shape).map(Arc::new), Ok)?;
        Ok(Self { form, regions, text: OnceLock::new() })
    }

    pub fn text(&self) -> &[u8] {
        self.text.get_or_init(|| {
            let (form, ()) = self.form.clone().with_tiles(self.tiles());
            serde_json::to_vec(&form).expect("the form is plain data")
        })
    }

    pub fn shape(&self) -> &[u64] {
        &self.form.shape
    }

    pub fn dtype(&self) -> &str {
        &self.form.dtype
    }

    pub fn order(&self) -> Order {
        self.form.order
    }

    pub fn fill(&self) -> Option<&[u8]> {
        self.form.fill.as_deref()
    }

    pub fn tiles(&self) -> &[Region] {
        self.regions.all()
    }

    /// The tiles that have any of these elements.
    pub fn tiles_of(&self, spans: &[Span]) -> Result<Vec<usize>> {
        self.check_within(spans).map(|()| self.regions.meeting(spans))
    }

    fn check_within(&self, spans: &[Span]) -> Result<()> {
        let shape = self.shape();
        match are_within(spans, shape) {
            true => Ok(()),
            false => Err(refused(format!("that part is not within an array of shape {shape:?}"))),
        }
    }

    /// Fills any gaps, and gives the arguments of the [fetch](crate::fetch_parts) that fills the
    /// rest. `handles` are those of [`Self::tiles_of`]. A packed tiling needs none.
    pub fn parts<'a>(
        &self,
        spans: &[Span],
        handles: &[&Handle],
        into: &Target<'a>,
    ) -> Result<Vec<Part<'a>>> {
        self.check_within(spans)?;
        check_shape(into, &counts(spans))?;
        if into.item_bytes() != self.form.itemsize {
            return Err(refused(format!("the array to fill is not of dtype {}", self.dtype())));
        }
        let overlaps = self.regions.overlaps(spans);
        assert!(self.is_packed() || overlaps.len() == handles.len(), "each tile has its handle");
        match (self.regions.gap(spans, &overlaps), self.fill()) {
            (None, _) => {}
            (Some(_), Some(fill)) => into.fill(fill),
            (Some(gap), None) => {
                return Err(refused(format!(
                    "there is a gap at {gap:?}, which no tile covers; give the array a fill_value"
                )));
            }
        }
        if let Some(packed) = &self.form.packed {
            let part = |(index, Overlap { in_region, in_selection }): (usize, _)| {
                let (Packed { start, order }, shape) = (packed[index], &self.tiles()[index].shape);
                Part::new((start, shape, order), &in_region, into.section(&in_selection))
            };
            return overlaps.into_iter().map(part).collect();
        }
        let part = |((index, overlap), handle): ((usize, Overlap), &&Handle)| {
            let (shape, order) = layout_of(index, handle.meta(), self.dtype())?;
            if *shape != *self.tiles()[index].shape {
                return Err(refused(format!("handle {index} is not this array's tile {index}")));
            }
            Part::new((0, &shape, order), &overlap.in_region, into.section(&overlap.in_selection))
        };
        overlaps.into_iter().zip(handles).map(part).collect()
    }
}

impl<Tiles> Form<Tiles> {
    /// It also gives those that it had.
    fn with_tiles<New>(self, new: New) -> (Form<New>, Tiles) {
        let Self { version, dtype, itemsize, order, shape, fill, tiles, packed } = self;
        (Form { version, dtype, itemsize, order, shape, fill, tiles: new, packed }, tiles)
    }
}

/// Checks that the tiles are within the shape, and that no two overlap.
fn apart(tiles: Vec<Region>, shape: &[u64]) -> Result<Regions> {
    for (index, tile) in tiles.iter().enumerate() {
        tile.check_within(shape).map_err(|why| refused(format!("tile {index} {why}")))?;
    }
    let regions = Regions::new(tiles);
    let Some([one, other]) = regions.clash() else { return Ok(regions) };
    let [here, there] = [one, other].map(|index| &regions.all()[index]);
    Err(refused(format!(
        "tiles {one} and {other} overlap, at {here} and {there}; leave out their halos"
    )))
}

fn layout_of(tile: usize, meta: &[u8], expected: &str) -> Result<(Vec<u64>, Order)> {
    match Description::from_meta(meta)? {
        Description::Array { dtype, shape, order } if dtype == expected => Ok((shape, order)),
        Description::Array { dtype, .. } => Err(refused(format!(
            "tile {tile} has dtype {dtype}, and the array has {expected}; convert them to one"
        ))),
        _ => Err(refused(format!(
            "tile {tile} is not a plain array; put one with no mask, and no Python objects in it"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use smallvec::smallvec;

    use super::*;

    const SAMPLE: &str = concat!(
        r#"{"moorings.GlobalArray":1,"dtype":"<i2","itemsize":2,"order":"Fortran","shape":[4,6],"#,
        r#""fill":[255,255],"tiles":[{"offset":[2,0],"shape":[2,3]}]}"#
    );

    #[test]
    fn the_stored_form_stays_as_saves_have_it() {
        let meta = Description::Array { dtype: "<i2", shape: vec![2, 3], order: Order::Fortran };
        let (meta, fill) = (meta.to_meta(), Some(vec![255; 2]));
        let made = Tiling::new(&[4, 6], ("<i2", 2), [(smallvec![2, 0], &*meta)], fill).unwrap();
        assert_eq!(made.text(), SAMPLE.as_bytes());
        assert!(Tiling::is_text(made.text()));
        assert_eq!(Tiling::from_text(made.text()).unwrap().tiles(), made.tiles());
    }

    #[test]
    fn so_does_that_of_packed_tiles() {
        let tile = Region { offset: smallvec![2, 0], shape: smallvec![2, 3] };
        let tiles = (vec![tile], vec![Packed { start: 40, order: Order::Fortran }]);
        let (whole, fill) = ((&[4, 6][..], Order::Fortran), Some(vec![255; 2]));
        let made = Tiling::of_packed(whole, ("<i2", 2), tiles, fill, &[]).unwrap();
        let text = SAMPLE
            .replace(r#"Array":1"#, r#"Array":2"#)
            .replace("]}]}", r#"]}],"packed":[{"start":40,"order":"Fortran"}]}"#);
        assert_eq!(made.text(), text.as_bytes());
        assert!(Tiling::from_text(made.text()).unwrap().is_packed());
    }

    #[test]
    fn a_damaged_or_newer_form_is_refused_with_the_cause() {
        for (old, new, cause) in [
            (r#"Array":1"#, r#"Array":3"#, "format 3"),
            (r#"Array":1"#, r#"Array":2"#, "places are wrong"),
            ("[2,0]", "[3,0]", "out of bounds"),
            ("[2,0]", "[2]", "2 dimensions"),
            ("[255,255]", "[255]", "fill value"),
            ("]}]}", "]}]", "not a global array"),
        ] {
            let error = Tiling::from_text(SAMPLE.replace(old, new).as_bytes()).err().unwrap();
            assert!(error.message.contains(cause), "{error}");
        }
    }
}
